# Running a roll-back again undid it

Status: fixed

Rank 1. Found by the testing of the operator's tools.

**How it showed.** After an interrupted `--roll-back all previous`, the same command gave the finished groups the bad protocol again.

**Cause.** `previous` was relative to whatever had been written last.

**Fix.** `previous` changes nothing in a group whose protocol was put back. An interrupted `--close` is likewise only reported.

**Cost.** Undoing a roll-back needs the epoch's number.

**Tests.** `test_a_roll_back_that_is_run_again_does_not_undo_itself` in `tests/fleet/rollout/test_restored.py`.
