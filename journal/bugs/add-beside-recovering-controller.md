# A rollout adds a controller to a group that has no fault left

Status: fixed

Rank 3. Found by the independent test of the operator's tools of 0.9.0, on real processes.

**How it showed.** Of seven under `byzantine:2`, one was dead and an added one was `recovering`. Adding another was signed, and the group left its model.

**Cause.** The guard on additions counted the silent and the added, but not those that were recovering.

**Fix.** It counts them too.

**Test.** `test_a_recovering_controller_counts_against_adding_another` in tests/fleet/rollout/test_guards.py.
