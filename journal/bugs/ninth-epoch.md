# The ninth epoch dropped one that had not drained

Status: fixed

Rank 1. Found by the testing of changes of epoch, on release 0.4.0.

**How it showed.** A broadcast that one member had delivered stayed with it for good.

**Cause.** A member kept eight epochs.

**Fix.** No epoch is kept or counted. Its holder carries the value.

**Test.** `test_a_member_may_sleep_through_any_number_of_epochs` in `tests/controller/test_handover.py` at b61f0fd.
