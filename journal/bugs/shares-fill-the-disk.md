# A disk that is smaller than the lanes' shares is filled

Status: fixed

Found by an independent test of the controllers, on real processes.

**How it showed.** One of seven members had a disk of 200 MiB, and all sent files. It stopped with a full disk, and could not start again.

**Cause.** Each lane could keep its share whatever room was left.

**Fix.** A member takes and signs no ordinary batch once 12 MiB are left, and no urgent one at 4 MiB. It logs an incident, and measures the disk again with each heartbeat. Deleting within a share would break the promise to members that lag.

**Test.** `a_disk_that_cannot_hold_the_shares_is_never_filled` in `testbed/streams/cases/shares.py`, with its mutants, and `tests/controller/runtime/test_full_disk.py`.
