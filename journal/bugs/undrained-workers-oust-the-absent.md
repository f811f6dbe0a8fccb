# Workers that return from draining take absent ones off the roster

Status: fixed

Rank 2. Found by the testing of the fix for [long-absent workers](check-forgets-long-absent-workers.md).

**How it showed.** Two machines have two workers each. Machine b is down, and was never drained. Machine a is drained for a few seconds, and its `drain` file is deleted.
Ten minutes later a check ends `inconclusive`, though it is verified once b is back. Without the drain it waits for b.

**Promise.** For a worker that was not drained, a check "waits until there are as many workers again". Cluster trouble never becomes a job's result.

**Cause.** `Roster.heard` strikes a draining worker, and takes it for a new one when it returns. It then gets an absent worker's place, so the roster shrinks from four to two.

**Script.** `journal/bugs/scripts/places/undrained_workers_oust_the_absent.py` at 3b2959cd. It takes twelve minutes.

**Fix.** A drained worker's place stays on the roster, vacant. A worker that joins takes a vacant place if there is one, and only otherwise an absent worker's. That also covers a drained machine that is replaced by one with another name.

**Cost.** In a cluster that has been made smaller, new workers fill the vacant places first. A lost machine must then be drained before a check that is too large ends.

**Test.** `test_workers_that_follow_drained_ones_take_no_absent_ones_place` in `tests/coordinator/sharing/test_roster.py`.
