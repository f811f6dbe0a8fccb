# An earlier group confirms a broadcast at a place that a later one has made old

Status: open. It takes more lost folders than the earlier group's model allows, and no fix is possible

Rank 1. Found by the simulator, in relapse seed 600430477.

**How it showed.** Two of four members were restored with their old files, and reached only two removed ones that had never been told. The four confirmed a broadcast. The members of the later group that had not skipped got it, and new ones reported it as `missed`.

**Cause.** The origin had sent more than a share in the later group, so the broadcast's place was old when it was signed.

**Why it stays.** The four see exactly what they saw before the change, so they must confirm. A member that has skipped the place has no hashes there, and cannot tell this broadcast from an ancestor of what it has delivered. Delivering it could reverse a lane.

**Test.** That seed in `tests/controller/simulation/test_seeds.py`, which is expected to fail.
