# A backup that was tried out on vacated machines captured the cluster's clients

Status: fixed

Rank 1. Found by reading `net/directory.py`, and then shown on real processes.

**How it showed.** Three or five replicas had moved, and a backup was restored on the machines that they had left. Processes with the old list went over to it, and no longer found acknowledged records.

**Cause.** A client kept asking the addresses that moves had left, and the youngest ledger with three addresses of a list always won.

**Fix.** Nobody watches such an address. A ledger is passed over if it has only addresses that another has left, and has never run at the rest of the list.
An empty replica no longer counts its own guess, or another empty one's, as evidence.

**What remains.** If all five have moved, a process that starts with the old list finds only the copy, just as after a real restore. An empty replica that is on the lists of both ledgers may join either.

**Tests.** `test_a_backup_that_is_tried_out_on_machines_that_were_left_captures_nobody` in `tests/ledger/membership/test_old_machines.py`, and `follow_any_younger_ledger` in `tests/ledger/replication/test_operations.py`.
