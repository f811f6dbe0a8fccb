# Replacing two machines under new addresses, as the manual printed it, stops the ledger

Status: fixed

Rank 3. Found by a walk of the recovery procedures (`scripts/foundry5/new_address_walk.py --two --reversed`).

**How it showed.** The first replica that restarted with the new list stayed `recovering`, so an operator who waited for it never went on. Nothing was lost.

**Cause.** The procedure was wrong. Replicas with the old list cannot send to the two new machines, so those count as lost, and a restart is then [one too many](two-lost-and-a-restart.md).

**Fix.** The procedure restarts the other three together. In the walk the ledger resumed once the third had restarted.

**Test.** None of its own. The script still follows the old procedure, and shows the wait.
