# `--close` advised copying out an old epoch

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** After a restore, the advice overwrote every controller's key.

**Cause.** Any difference from the folder's epoch was taken for an unreported one.

**Fix.** A folder that is behind names none of its epochs, and the controllers are asked before an unreported one is named.

**Tests.** `test_a_closing_after_a_restore_follows_the_true_latest_epoch` in `tests/fleet/rollout/test_restored.py`.
