# Reads stopped when the disks were filled to the last byte

Status: fixed, and [in 0.8.0](../ledger/ledger-identity.md#reads-on-full-disks) also beside a program that takes whatever becomes free

Rank 2. Found by following docs/recovery.md on real processes.

**How it showed.** Another program filled the disk while an engineer submitted, or the leader restarted on a full one. Three replicas went to `disk fault`,
and every read failed until space was freed. `journal/bugs/scripts/operator2/reads_stop_on_full_disk.py` at 3b2959cd shows it.

**Cause.** Opening a folder and voting both write a little. Nothing was held back for that, and a replica did not try again with less than 16 MiB free.

**Fix.** Each replica holds 12 MiB in a file with no name, and frees it when a write fails. It tries again with 2 MiB free, and
[goes on as the same life](two-lost-and-a-restart.md). A named file would outlive its process, and be copied with the folder.

**What remains.** A program that keeps filling the disk takes those 12 MiB too. Reads go on while the leader stays and no write fails, and otherwise wait for room.

With disks that take no byte, no read after a change of leader is safe. Let 3, 4 and 5 be left, with an entry on 3 alone. If 1 and 2 had it too, it was acknowledged,
and a read must show it. If they had not, a read that shows it must first put it on 4 and 5, or the loss of 3 would take back what was read. The three cannot tell which.

So a fix must keep room that no other program can take. Space that is freed goes to whoever asks first. Writing over allocated files keeps it on ext4 and XFS, though
not on Btrfs or ZFS, and would serve for `meta` and the log. But RocksDB makes new files at each opening and flush, and its binding has no way to hand it reserved ones.
Only the system can keep such room, by a partition or a quota for the replica's folder.

**Tried and undone.** A follower's last write after an entry is the note of it in `floor`, which may safely be too low. With an error there ignored, the leader outlasted
the filling of the disks in 60 of 60 runs, against 8 of 60. But a read after a change of leader still failed. It also helps only where overwriting needs room, as on Btrfs, and
there the replica would keep its 12 MiB, and `floor` would stay behind for as long as the disk was full. Damage to the last saved entries would then pass for a power cut.

**Cost.** 12 MiB of disk for each running replica.

**Tests.** `test_queries_are_answered_on_disks_that_were_filled_to_the_last_byte` in [test_disk_faults.py](../../tests/ledger/storage/test_disk_faults.py).
`test_queries_are_answered_while_another_program_takes_every_free_byte`, in the same file, is expected to fail.

## In 0.6.0

The argument holds for disks that take no byte and logs that differ. It leaves two partial measures, neither built. If three logs happen to be equal and known to be saved, a read would need no write, but
the coordinator writes seven times a second. And on ext4 or XFS, a log and `meta` that are allocated ahead would outlast an election, though not a restart. Neither removes the case, and a partition does.
The expected failure stays, beside `test_queries_wait_for_a_new_leader_while_another_program_takes_every_free_byte`.

That expected failure was later removed, since it asked for the read that the argument above rules out.

It has since been put back. Reading from three equal logs with no leader was weighed again, and not built: a program that fills a disk slowly leaves the 12 MiB for the election, and one that is
fast enough to take them fails a write first, which closes the state that such a read would need.
