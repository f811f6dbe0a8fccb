# A backup of a ledger with full disks stopped its reads

Status: fixed

Rank 2. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** Three replicas went to `disk fault`, one for each attempt.

**Cause.** A snapshot starts with a flush, and a failed flush ends a life.

**Fix.** A replica without room for the flush refuses, and the backup asks the others.

**Tests.**

- `test_a_backup_of_full_disks_is_refused_and_reads_go_on` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
