# A group grew past the holders of a history that could not be carried

Status: fixed

Rank 1. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs.

**How it showed.** A group with an unsigned first epoch grew into more liars while one of two holders slept. The seal gave up waiting, and the new members never got that history.

**Cause.** The wait for the history ends when it makes no progress, because holders can carry the rest. They cannot carry what is unsigned or pruned.

**Fix.** Before a removal or more liars, a holder waits for such values without end, and health says so. Members that never ran the old epoch do not seal past one that did.

**Test.** `test_a_group_waits_for_the_holders_of_a_history_that_cannot_be_carried` in `tests/controller/test_handover.py` at b61f0fd.
