# A value that waits for an unsigned epoch stays undelivered once that is closed

Status: fixed

Rank 1. Found by the [simulator](../testing/controller-simulator.md) (changing seed 206412).

**How it showed.** A liar's value names a slot of the unsigned epoch that nobody has. Once that epoch is closed, only members that restart deliver the value.

**Cause.** Closing the epoch ends the wait, but nothing looked at the waiting streams again.

**Fix.** Every stream is advanced when an epoch is closed. A liar could also let one member close it and not the rest, so where the epoch had liars, closing it no
longer ends such a wait at all. That is left only for a group that allowed liars before all had closed an epoch without them, against the manual's step.

**Test.** `test_a_value_that_waits_for_the_epoch_is_delivered_once_that_is_closed` and the next, in `tests/controller/test_unsigned.py` at b61f0fd.
