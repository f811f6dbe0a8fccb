# After an upgrade, a new answer is `confirmed` by a run of 0.6.0 that had too few drills

Status: fixed

Rank 1. Found by the testing of the fixes for requests.

**How it showed.** 0.6.0 confirms the plans of `ring-15` with 4,461 drills. After the upgrade, a new request for them is `confirmed` by that run, and none is made again. A run needs 8,000.

**Cause.** `fronts.live_runs` sets aside only runs with no drill at all, so `runs.next_attempt` takes the old one as final. By the code, the same holds for old runs whose faults were never injected.

**Fix.** A worker puts its `ledger_format` in a run's report, and from format 7 on a confirmation without one does not count. The review of answers orders the new runs.

**Tests.** The two tests of runs in `tests/upgrade/test_scenes.py`.

**Cost.** One more live run for each distinct winner or set of plans in the saved answers. New requests for them wait for it.

**Tried.** Going by the format of the entry that saved a run would count the run of a worker that has yet to be upgraded. Hiding old runs from old requests too failed the tests that an earlier ledger gives the same answers. So a request from before the upgrade shows its old run until the new one is saved, though an open one cannot close on it.
