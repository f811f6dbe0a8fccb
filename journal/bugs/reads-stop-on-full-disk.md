# Reads stopped when the disks were filled to the last byte

Status: fixed, unless another program takes whatever becomes free

Rank 2. Found by following docs/recovery.md on real processes.

**How it showed.** Another program filled the disk while an engineer submitted, or the leader restarted on a full one. Three replicas went to `disk fault`,
and every read failed until space was freed. [reads_stop_on_full_disk.py](scripts/operator2/reads_stop_on_full_disk.py) shows it.

**Cause.** Opening a folder and voting both write a little. Nothing was held back for that, and a replica did not try again with less than 16 MiB free.

**Fix.** Each replica holds 12 MiB in a file with no name, and frees it when a write fails. It tries again with 2 MiB free, and
[goes on as the same life](two-lost-and-a-restart.md). A named file would outlive its process, and be copied with the folder.

**What remains.** A program that keeps filling the disk takes those 12 MiB too. Only space that is reserved for every file of RocksDB could prevent that.

**Cost.** 12 MiB of disk for each running replica.

**Test.** `test_queries_are_answered_on_disks_that_were_filled_to_the_last_byte` in [test_disk_faults.py](../../tests/ledger/test_disk_faults.py).
