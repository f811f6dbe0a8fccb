# A renewal stops a group that has no fault left

Status: fixed

Rank 2. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** `--renew all` replaced a's key while d was dead, in a group of four with one liar. a exited, and no alarm was confirmed.

**Cause.** Only the later steps of a renewal asked whether all were up, and `--new-key` never did.

**Fix.** Any change that writes off a running controller's key is blocked unless the group survives that beside its present faults. See [the guard on changes](../live/guard-on-changes.md).

**Test.** `test_no_running_controller_loses_its_key_beside_a_dead_one` in tests/fleet/rollout/test_guards.py.
