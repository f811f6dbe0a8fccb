# Replacing two machines under new addresses, as the manual printed it, stops the ledger

Status: fixed

Rank 3. Found by a walk of the recovery procedures (`journal/bugs/scripts/foundry5/new_address_walk.py --two --reversed --one-at-a-time` at 3b2959cd).

**How it showed.** The first replica that restarted with the new list stayed `recovering`, so an operator who waited for it never went on. Nothing was lost.

**Cause.** The procedure was wrong. Replicas with the old list cannot send to the two new machines, so those count as lost, and a restart is then [one too many](two-lost-and-a-restart.md).

**Fix.** The procedure restarts the other three together. In the walk the ledger resumed once the third had restarted.

**Test.** `test_two_machines_are_replaced_under_new_addresses_if_the_other_three_restart_together` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py).
Without `--one-at-a-time` the script follows the procedure as it is printed now.
