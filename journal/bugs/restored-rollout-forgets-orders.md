# A restored rollout undid a roll-back, and dropped a renewal

Status: fixed

Rank 1. Found by the testing of the operator's tools.

**How it showed.** The proposal said `kept`, and the epoch had the protocol that had been rolled back. Three old keys stayed.

**Cause.** The bundle and the orders came from the folder's last epoch, and a missing record read as an empty one.

**Fix.** They come from the latest certificate. Where its record is lost, each order that the certificates allow for stays in force (`fleet/present.py`).

**Cost.** A lost epoch that only removed a key is taken for the start of a renewal.

**Tests.** `test_a_roll_back_and_a_renewal_outlast_a_restore`, `test_no_order_interruption_or_restore_splits_a_group_or_undoes_an_order` in `tests/fleet/rollout/test_restored.py`.
