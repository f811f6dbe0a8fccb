# A disk that is rolled back beside two lost ones loses saved records in silence

Status: open

Rank 1. Found by the review of [the ledger's limits](names-runs-and-seats.md).

**How it showed.** Three replicas save records while two are down. Two of the three lose their disks, and the third gets an older copy of its own. All five start, and answer without those records. Three disks that are rolled back together do the same. Both are beyond the two losses that the ledger tolerates, but it should wait and say why.

**Cause.** All that a replica knows at its start is in its folder, so no replica can tell that the records existed.

**A fix, not built.** Keep a mark outside the folder that can only object to a start. That helps only where the mark outlives the rollback, so not after the image of a whole machine is restored.

**Test.** `test_a_disk_that_is_rolled_back_beside_two_lost_ones_never_denies_a_saved_record` in [test_open_disk_bugs.py](../../tests/ledger/storage/test_open_disk_bugs.py) is expected to fail.
