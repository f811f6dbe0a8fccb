# After a restore, a plain apply changes a protocol that still fits

Status: fixed

Found by the testing of the fixes to the ledger and to rollouts.

**How it shows.** A lost epoch lowered the budget and took the fastest protocol. After the restore the group is not blocked, but moves to the
cheapest protocol, with the reason "its budget is now 23". Release 0.6.0 has it too.

**Cause.** When the folder lacks the latest bundle, `Decider.decide` tests the bundle of the backup against the inventory instead.

**Fix.** Without the latest bundle, only the members and the faults are compared with the inventory.

**Tests.** `test_a_group_is_not_changed_because_a_backups_protocol_is_over_its_budget` in `tests/fleet/rollout/test_restored.py`.
