# A new key for a recovering controller stops its group

Status: fixed

Rank 2. Found by the second testing of changes and upgrades, on real processes.

**How it showed.** Of four under `crash:1`, d was dead, and c had restarted empty. The group still confirmed. `--new-key` for c was accepted, c exited, and no alarm was confirmed any more.

**Cause.** The guard took a controller that is not `up` for one that has stopped, though it may still vote.

**Fix.** Only a silent controller, or one with a replaced key, counts as stopped already.

**Test.** `test_a_recovering_controller_keeps_its_key_while_the_quorum_needs_it` in tests/fleet/rollout/test_guards.py.
