# A test of full disks failed now and then

Status: fixed

Rank 3, in the tests. Found by a run of the whole suite.

**How it showed.** `test_queries_are_answered_while_another_program_takes_every_free_byte` timed out while it looked for a leader to kill, before the read that is
[expected to fail](reads-stop-on-full-disk.md).

**Cause.** It filled the disks as soon as its writes were acknowledged. The followers had yet to record that those were saved, in their `floor` files, and that write
stopped them. So the test raced them for a sight of the leader. On two busy cores, no leader was left 0.3 s later in 52 of 60 runs.

**Fix.** It lets the followers catch up, fills the disks, and kills whichever replica leads, if one does. One that is elected later cannot save its first entry,
so the read fails whatever the order of events. The read, its time limit and the expected error are the same.

**Test.** [test_disk_faults.py](../../tests/ledger/test_disk_faults.py)
