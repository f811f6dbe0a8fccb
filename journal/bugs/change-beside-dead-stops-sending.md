# A harmless change beside a dead controller stops its group's settings

Status: fixed

Rank 2. Found by the second testing of changes and upgrades, on real processes.

**How it showed.** One of five controllers under `crash:2` was dead. The rollout accepted `--renew-protocol`, and from the reload on the others sent only alarms and confirmed nothing. In a group of four with one liar, a controller that was added beside a dead one stayed `recovering`, which put the group outside its model.

**Cause.** Each epoch waits for a strong set, and each new member for every peer. The guard asked only for a quorum.

**Fix.** The guard blocks a change that leaves a silent controller as it is, if an open epoch has no strong set without it, or if the silent and the added ones are more than may fail. By hand, `keys` cannot know, and the manual says so. See [the guard on changes](../live/guard-on-changes.md).

**Test.** `test_a_group_that_needs_every_member_changes_only_to_repair_a_dead_one` and `test_a_dead_controller_bars_only_the_changes_that_would_leave_too_many_faults` in tests/fleet/rollout/test_guards.py.
