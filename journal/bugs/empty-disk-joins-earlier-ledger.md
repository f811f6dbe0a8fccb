# Empty replicas join the ledger from before a restore, and start it again

Status: fixed

Rank 1. Found by the testing of the ledger and the operator's tools.

**Promise.** Machines of the old ledger that come back are ignored. A process that is started with the old list still finds all five. A restore ends all earlier tokens.

**How it shows.** `journal/bugs/scripts/operator7/empty_disk_joins_earlier_ledger.py` at 3b2959cd. Three machines are lost, the ledger is restored, and three others are brought in with `ledger move`. The lost ones come back, which status warns of.
Replica 4 loses its disk, starts with the old list, and joins the earlier ledger for good. Once replica 5 does the same, that ledger starts and status says "5 of 5".
A restarted coordinator refuses the new token, takes one from before the restore, and answers 404 for a saved request. The three moved disks stay sound.

**Cause.** A blank disk takes the identity of the first three disks that answer its probes (`Membership.consider`), before its directory has chosen a ledger. `keep_to` then binds the directory to that,
though `lineage.choose` names the younger ledger and its moves account for those three addresses.

**Fix.** A blank disk hears only the ledger that its directory has chosen. A disk that three replicas of a younger ledger keep calling counts their word for its own address, and so leaves the earlier ledger again.

**What remains.** If both disks are emptied at once, no listed address knows of the restore. The earlier ledger can then run until the moved replicas call, and serves a process that starts in that time.

**Tests.** `test_empty_disks_end_up_in_the_restored_ledger_though_three_lost_machines_are_back` in `tests/ledger/membership/test_old_machines.py`. Without the first rule, 10 of 100 seeds of `testbed/ledger/operations.py` fail.
