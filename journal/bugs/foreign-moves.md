# An earlier ledger's moves captured a restored one

Status: fixed

Rank 1. Found by the testing of the ledger under restores and moves.

**How it showed.** Three moved replicas of the old ledger came back. Two restored replicas set their disks aside and joined them, 20 acknowledged checks gave 404, and status said "5 of 5".

**Cause.** Neither a move nor a client's call named its ledger.

**Fix.** Both do, and a replica ignores another ledger's. A process learns its ledger from the listed addresses (`net/lineage.py`).

**Designs that failed on paper.** The majority of the list is the wrong ledger if three restored replicas were moved and the old machines return, so names now begin with a time of birth.
Letting a restored disk never yield to the old ledger would let one stray folder stop a sound cluster. Three old folders on the restored machines therefore still outvote two.

**Cost.** A process makes five more connections at its start, and its first call waits up to 2 s if a replica is silent. The file of moves has a new form, and the old one still opens.

**Tests.** `test_an_earlier_ledgers_moves_do_not_redirect_a_restored_one`, `test_a_replica_on_its_earlier_folder_is_refilled_whatever_moves_that_holds`, `test_old_machines_with_a_quorum_at_listed_addresses_serve_no_client_of_the_restored` in `tests/ledger/membership/test_old_machines.py`.
