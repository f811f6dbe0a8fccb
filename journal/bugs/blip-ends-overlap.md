# A blip at one member ended the overlap for all

Status: fixed

Rank 1. Found by the testing of controllers, on release 0.4.0.

**How it showed.** One of the moved members lost its links for four seconds, sealed alone, and the rest followed.

**Cause.** Peers that had once shown the new keys counted, connected or not.

**Fix.** The quorum must be connected now, and a member that peers can still reach holds the overlap.

**Test.** `test_a_blip_at_one_member_does_not_end_the_overlap` in `tests/controller/test_sealing.py` at b61f0fd.
