# A test of full disks failed now and then

Status: fixed

Rank 3, in the tests. Found by a run of the whole suite.

**How it showed.** `test_queries_are_answered_while_another_program_takes_every_free_byte` timed out while it looked for a leader to kill, before the read that is
[expected to fail](reads-stop-on-full-disk.md).

**Cause.** It filled the disks as soon as its writes were acknowledged. The followers had yet to record that those were saved, in their `floor` files, and that write
stopped them. So the test raced them for a sight of the leader. On two busy cores, no leader was left 0.3 s later in 52 of 60 runs.

**Fix.** It lets the followers catch up, fills the disks, and kills whichever replica leads, if one does. One that is elected later cannot save its first entry,
so the read fails whatever the order of events. The read, its time limit and the expected error are the same.

**The same mistake elsewhere.** The ledger's tests ran ten times with each replica stalled for 0.3 to 1.2 s at random, up to half of the time. Four more failed, each for taking
the leader, or the moment of a write, for granted.

| Test | What it assumed | Now |
|---|---|---|
| A leader whose disk has rotted | That replica still leads when a copy is asked for | No other stands until its disk is set aside |
| Bulk waits while three followers are behind | No stalled follower is elected before it is behind | In all tests with stalls, no other stands until the leader is killed |
| A follower that is far behind | No election adds an entry at the end | Its log may be longer than the head that was seen |
| A copy of a folder, file by file | `floor` has been written once `status` shows the commit | It waits for the file |

Each test that needs the leader's number now waits for one.

**Test.** [test_disk_faults.py](../../tests/ledger/storage/test_disk_faults.py)
