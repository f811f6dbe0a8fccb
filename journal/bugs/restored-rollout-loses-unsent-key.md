# A restore lost a key that no controller had been given

Status: fixed

Rank 2. Found by the seeded test of orders, interruptions and restores.

**How it showed.** The next epoch said to keep the controller's own key, which had been replaced.

**Cause.** A key that the folder lacked was assumed to be on the device.

**Fix.** The group is blocked while that controller answers with a replaced key, and the message names `--new-key`.

**Tests.** `test_no_order_interruption_or_restore_splits_a_group_or_undoes_an_order[7]` in `tests/fleet/rollout/test_restored.py`.
