# After an upgrade, a new answer is `confirmed` by a run of 0.6.0 that had too few drills

Status: open

Rank 1. Found by the testing of the fixes for requests.

**How it showed.** 0.6.0 confirms the plans of `ring-15` with 4,461 drills. After the upgrade, a new request for them is `confirmed` by that run, and none is made again. A run needs 8,000.

**Cause.** `fronts.live_runs` sets aside only runs with no drill at all, so `runs.next_attempt` takes the old one as final. By the code, the same holds for old runs whose faults were never injected.
