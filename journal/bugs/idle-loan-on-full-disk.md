# A snapshot that nobody read kept its room while the disks were full

Status: fixed

Rank 3. Found by a reading of the code.

**How it showed.** The copy that a replica had lent stayed for as long as writes waited for room, and its hard links could hold that very room.

**Cause.** Idle loans were ended as a part of each checkpoint, and a replica makes none while the disks are full.

**Fix.** They are ended before that is decided.

**Test.** `test_an_idle_loan_ends_while_the_disks_are_full` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
