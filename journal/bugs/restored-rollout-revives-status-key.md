# A restore brought a stolen status key back

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** The next epoch named the replaced key.

**Cause.** Any key but the latest certificate's counted as new.

**Fix.** A key that a chain has retired is replaced by a fresh one.

**Tests.** `test_a_replaced_status_key_does_not_come_back` in `tests/fleet/rollout/test_restored.py`.
