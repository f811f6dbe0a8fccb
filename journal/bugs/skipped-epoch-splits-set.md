# A member that slept through an epoch left a broadcast one vote short

Status: fixed

Rank 1. Found by the testing of changes of epoch, on release 0.4.0.

**How it showed.** It never had that epoch's files, so it never voted there, and one member had delivered alone.

**Cause.** A sealed epoch needed its members' votes.

**Fix.** It needs none. The holder carries the value, and the newest group file has the signers of every earlier epoch.

**Test.** `test_a_member_may_sleep_through_any_number_of_epochs` in `tests/controller/test_handover.py` at b61f0fd.
