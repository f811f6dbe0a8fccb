# Slips around moves and credentials were taken, or got false advice

Status: fixed

Rank 3. Found by the testing of the guards, and as a lead of the testing of the ledger under restores and moves.

| How it showed | Cause | Fix |
|---|---|---|
| A move to `localhost` led each replica to itself. The next move corrects that, and nothing is lost | The address was tested only from the operator's machine | It is refused, unless another replica is on loopback too |
| `ledger move` worked with `replica.pem` as `operator.pem`, and blamed the links with `worker.pem` | A file's role was never compared with its name | It is, here and as a role starts |
| `ledger move` failed and blamed the links if another replica was reached only through the leader | It then asked that one directly | It is left for the others to tell |
| While credentials were renewed, `status` advised starting running replicas on empty folders | A refused certificate counted as a stopped replica | It names the certificates, and prints no command |
| The warning of expiry said to delete a running local cluster's credentials | It left out `down` | It names it |
| `up` on a full disk pointed to logs that it could not write | It never looked at the disk | It names the disk (`tests/launch/test_full_disk.py`) |
| After `login --ca FILE`, deleting that file broke later commands | Only its path was saved | A copy is saved beside the token |

**Tests.** The four after `test_a_blank_disk_takes_the_moves_that_it_was_offered_as_soon_as_it_knows_its_ledger` in `tests/ledger/membership/test_moves.py`, the last of `test_detour.py`, and `test_a_login_outlasts_its_authoritys_file` in `tests/net/test_tokens.py`.
