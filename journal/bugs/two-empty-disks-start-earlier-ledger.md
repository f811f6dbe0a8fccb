# Two empty replicas start the ledger from before a restore

Status: fixed in 0.8.0 by [the three rules of identity](../ledger/ledger-identity.md). The rest of this note is about the earlier design

Rank 1. Found while fixing [the case of one empty disk](empty-disk-joins-earlier-ledger.md).

**How it shows.** After a restore, three replicas move. Their old machines come back on the earlier ledger's folders, and the other two lose their disks and start with the old list.
The earlier ledger runs, and serves any process that starts with that list, until the moved replicas call.

**Cause.** Only the two lost disks and the three moved replicas knew of the restore.

**Why it stays.** While the moved replicas are silent, the five listed processes have the bytes and the messages of a ledger that was never restored and has lost two disks. That one must start.
A wait for callers would only narrow the race, as [it did before](retired-folders-start-a-rival.md). Updating the lists or deleting the old folders prevents it.

**Two runs.** In both, ledger A runs on machines 1 to 5, and all five stop.

1. Disks 1 and 2 are lost, and all five start. That is two bad disks, so A must start with no operator.
2. A is restored as B on the same machines, and 3, 4 and 5 move. Everything stops, and disks 1 and 2 are lost. Machines 1 to 5 start, the last three on their folders of A.

The five have the same folders, lists and credentials in both, and hear from nobody else. Whatever `restore` or `move` could write is on the lost disks or the silent ones, since A's three were out of reach.
[Saving the addresses](three-move-on-the-new-list.md) does not help either: those three folders are where they always were.

**What was tried.** With every cold start needing four disks with data, the test below passes. But `test_two_destroyed_and_a_third_restarted_waits_for_replacements` then fails, which is the first run. It was not kept.

**Test.** `test_two_empty_disks_start_no_earlier_ledger_while_the_moved_replicas_are_silent` in `tests/ledger/membership/test_old_machines.py` is expected to fail.
