# After a start on a full disk, alarms stop within minutes

Status: fixed

Rank 3, and never released. Found by an independent test of the fixes for small disks.

**How it showed.** A member that had started with the 8 MiB of its reserve accepted 397 small alarms in 225 s, and then none.

**Cause.** A full member measures its room at each heartbeat, by a commit to the database. Each grew the database's log, until that had taken 4 MiB.

**Fix.** With under 16 MiB to spare, each such commit is followed by a checkpoint, so the log begins again.

**Test.** `test_measuring_a_full_disk_does_not_use_up_its_last_room` in [test_full_disk.py](../../tests/controller/runtime/test_full_disk.py).
