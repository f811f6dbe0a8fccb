# Two empty replicas start the ledger from before a restore

Status: open

Rank 1. Found while fixing [the case of one empty disk](empty-disk-joins-earlier-ledger.md).

**How it shows.** After a restore, three replicas move. Their old machines come back on the earlier ledger's folders, and the other two lose their disks and start with the old list.
The earlier ledger runs, and serves any process that starts with that list, until the moved replicas call.

**Cause.** Only the two lost disks and the three moved replicas knew of the restore.

**Why it stays.** While the moved replicas are silent, the five listed processes have the bytes and the messages of a ledger that was never restored and has lost two disks. That one must start.
A wait for callers would only narrow the race, as [it did before](retired-folders-start-a-rival.md). Updating the lists or deleting the old folders prevents it.

**Test.** `test_two_empty_disks_start_no_earlier_ledger_while_the_moved_replicas_are_silent` in `tests/ledger/test_old_machines.py` is expected to fail.
