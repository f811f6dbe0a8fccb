# A group whose first epoch was lost before it was copied out stays blocked

Status: fixed

Found by the testing of the fixes to the ledger and to rollouts.

**How it shows.** The key is outside the rollout, and the folder is restored from before a new group was applied. The message asks for a copy from a
controller, but none ever had files. `--offline` does not help. In release 0.6.0 the group is `new`.

**Cause.** `require_unsigned` (fleet/present.py) gives no way to say that the group never ran.

**Fix.** Only the operator can know that no controller got the files. The message names the records to delete in that case. `--offline` does not say that much, so it does not lift the block.

**Tests.** `test_a_group_that_a_restore_has_lost_gets_no_rival_but_a_deleted_one_may_begin_anew` in `tests/fleet/rollout/test_restored.py`.
