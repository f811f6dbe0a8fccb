# Status names a folder from before a restore as the one to restore from

Status: fixed

Rank 1. Found by the testing of the ledger and the operator's tools.

**Promise.** After losing three disks, `ledger status` names the survivor with the latest log. Of several ledgers, a process uses the youngest.

**How it shows.** `journal/bugs/scripts/operator7/status_names_earlier_ledger.py` at 3b2959cd. A restored ledger loses three disks, and two of those machines come back on their folders from before the restore.
Status says "Replica 1 has the latest log", and calls the two true survivors another ledger's. Restoring as advised keeps 0 of 20 saved requests.

**Cause.** `main_identity` (ledger/health.py) takes the ledger with the most disks, and in a tie that of the lowest replica number. It ignores their births, which `net/lineage.py` goes by.
`token`, `attest` and `move` use it too, and `origin_of` counts in the same way.

**Fix.** Counts decide only among ledgers that could still start, and otherwise the youngest is meant. Status says that the disks belong to several ledgers, whether it knows their order, and that every folder should be kept.

**Test.** `test_status_does_not_advise_restoring_from_a_ledger_that_was_restored_from` in `tests/ledger/membership/test_old_machines.py`.
