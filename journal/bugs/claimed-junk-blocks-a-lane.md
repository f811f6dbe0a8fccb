# A lying survivor keeps one member from delivering its broadcasts

Status: fixed

Rank 1. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** After a forced closing, a liar had one new member hold 16 MB that nobody else got. That member never delivered the liar's next alarm, which the others did.

**Cause.** What no quorum holds is never vouched for or deleted. It made the history overfull, and the whole lane then waited for room.

**Fix.** A member saves only the digest that it pledges, and keeps the body in its bounded cache until a quorum has pledged the same. The first fix only kept claimed streams from barring others, and never gave their room back. A budget for each survivor was considered, but members that spend it on different streams would never make a quorum.

**Test.** `a_lying_survivors_claims_take_no_room_and_bar_no_later_batch` and `pledges_outlast_a_restart` in `testbed/streams/cases/salvaging.py`.
