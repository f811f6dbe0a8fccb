# A rollout signed a change that was unsafe from the epoch in use

Status: fixed

Rank 1. Found by the testing of the operator's tools.

**How it showed.** Four controllers were replaced in two epochs, of which only the last was copied out. All 20 confirmed broadcasts were lost.

**Cause.** An epoch counted as running once it had been printed.

**Fix.** The change must be safe from every epoch that the controllers' answers leave possible.

**Tests.** `test_a_change_must_be_safe_from_the_epoch_that_the_controllers_run` in `tests/fleet/rollout/test_restored.py`.
