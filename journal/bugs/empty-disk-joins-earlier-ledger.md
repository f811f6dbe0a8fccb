# Empty replicas join the ledger from before a restore, and start it again

Status: open

Rank 1. Found by the testing of the ledger and the operator's tools.

**Promise.** Machines of the old ledger that come back are ignored. A process that is started with the old list still finds all five. A restore ends all earlier tokens.

**How it shows.** `scripts/operator7/empty_disk_joins_earlier_ledger.py`. Three machines are lost, the ledger is restored, and three others are brought in with `ledger move`. The lost ones come back, which status warns of.
Replica 4 loses its disk, starts with the old list, and joins the earlier ledger for good. Once replica 5 does the same, that ledger starts and status says "5 of 5".
A restarted coordinator refuses the new token, takes one from before the restore, and answers 404 for a saved request. The three moved disks stay sound.

**Cause.** A blank disk takes the identity of the first three disks that answer its probes (`Membership.consider`), before its directory has chosen a ledger. `keep_to` then binds the directory to that,
though `lineage.choose` names the younger ledger and its moves account for those three addresses.
