# A sleeper that was ready for the seal keeps a void value to itself

Status: fixed, unless void keys reach the member within three seconds of the seal, or it has never met a member that stays

Rank 1: a split. Found by the [simulator](../testing/controller-simulator.md)'s scheming liars.

**How it showed.** As in [other-value-after-seal](other-value-after-seal.md), but the member is ready for the new epoch when it learns of the seal. It was cut off just after it became
ready, or it comes back in the middle of the next change.

**Cause.** A member that was ready took it that it had not overslept.

**Fix.** It has also overslept if a peer had sealed first, and no correct one has said in the last three seconds that the epoch was open.

**What is left.** Void keys that reach a ready member within those three seconds go unnoticed, and the set stays split. Carrying at every seal would close that, and would send the last tenth of a second of every
origin's lines again from every member, in every change.

A ready member that has never met any member that stays does not take itself for a sleeper either (scheming seed 4970183). Counting that as oversleeping whenever the new epoch has such a
member should cure it, and has not been tried. The last test in [test_sleepers.py](../../tests/controller/test_sleepers.py) shows it, and is expected to fail.

**Test.** `test_nor_another_value_to_a_member_that_was_ready_for_the_seal_and_never_heard_of_it` in [test_sleepers.py](../../tests/controller/test_sleepers.py).
What is left is `test_void_keys_split_nothing_in_the_first_seconds_after_a_seal` in [test_open_limits.py](../../tests/controller/test_open_limits.py), and is expected to fail.
