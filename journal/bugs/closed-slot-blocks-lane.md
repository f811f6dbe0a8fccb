# After a change, two liars block one member's copy of a lane

Status: fixed

Rank 1. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** A member entered the new epoch last, with a slot that it called stable and did not yet hold. Two holders left. With both liars, its word made a peer wait for ever for the slot.

**Cause.** A member owed only what it held on entering, but others rely on what it calls stable.

**Fix.** Among liars a member also owes what it calls stable. If both liars deny such a slot, the closing now waits until enough new members run.

**Test.** `liars_leave_one_member_with_a_stable_slot_of_a_closed_epoch` in `testbed/streams/cases/withholding.py`, with its mutant.
