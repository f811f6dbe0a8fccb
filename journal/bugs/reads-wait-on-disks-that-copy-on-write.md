# Reads stop after a change of leader on full disks that copy on write

Status: open

Rank 2. Found by the review of [the ledger's limits](names-runs-and-seats.md).

**How it showed.** Five replicas with equal logs have disks that refuse every write, as a full Btrfs or ZFS does. Once the leader is killed, no read is answered until there is room.

**Cause.** An election and a new leader's first entry must be saved, and such disks keep no room that was set aside.

**A fix, not built.** Elect without a disk, and read from logs that are equal. Where they differ, [no read is safe](reads-stop-on-full-disk.md). `test_queries_wait_for_a_new_leader_on_full_disks_that_copy_on_write` asserts today's wait, and would change with the fix.

**Test.** `test_equal_logs_are_read_after_a_change_of_leader_on_full_disks_that_copy_on_write` in [test_open_disk_bugs.py](../../tests/ledger/storage/test_open_disk_bugs.py) is expected to fail.
