# A hole hides earlier broadcasts that a peer has delivered

Status: partly fixed

Rank 2. Found by the simulator, in relapse seed 600359283, hard seed 600387227 and outage seed 600396180.

**How it showed.** Two members waited at a hole for a dead holder. One had delivered the broadcasts before the hole, and the other lacked them until the holder returned.

**Cause.** Only the head beyond the hole was named, and the headers that lead back from it were with the dead member.

**Fix.** A member that waits at a hole names the last batch that it has delivered, if that is of an earlier, open epoch. It also serves up to 4,096 headers that it has traced.

**Still open.** Those headers are only in memory, and the named batch does not help if it is of the current epoch (seed 600408384), or if part of its window was skipped (outage seed 600317101). Health names the holder, and nothing is lost if it returns.

**Cost.** The memory for those headers, while a lane has a gap.

**Tests.** Those seeds in `tests/controller/simulation/test_holes.py`.
