# A deleted status key blocked `--close` and `--continue-keys` for ever

Status: fixed

Rank 2. Found by the testing of guards.

**How it showed.** The advice was to wait, while the stolen key stayed valid.

**Cause.** No controller could answer the new key yet.

**Fix.** The epoch replaces the status key alone, and says to give the option again.

**Tests.** `test_a_deleted_status_key_is_replaced_before_a_step_that_needs_all_up` in `tests/fleet/rollout/test_restored.py`.
