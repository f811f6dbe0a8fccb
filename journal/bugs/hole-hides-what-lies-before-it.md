# A hole hides earlier broadcasts that a peer has delivered

Status: fixed

Rank 2. Found by the simulator, in relapse seed 600359283, hard seeds 600387227 and 600350651, outage seeds 600396180 and 600317101, and plain seed 600408384.

**How it showed.** Two members waited at a hole for a dead holder. One had delivered the broadcasts before the hole, and the other lacked them until the holder returned.

**Cause.** Only the head beyond the hole was named, and the headers that lead back from it were with the dead member.

**Fix.** A member that waits at a hole names the last batch that it has delivered, if that is of an earlier, open epoch. It also serves up to 4,096 headers that it has traced.

If that batch is of the current epoch, the member asks for a round after ten seconds. A peer that waits at the same hole vouches for the named batch once it has its body, since its window may have been skipped.

**Cost.** The memory for those headers, while a lane has a gap. A wait at a hole can take one round.

**Tests.** Those seeds in `tests/controller/simulation/test_holes.py`.
