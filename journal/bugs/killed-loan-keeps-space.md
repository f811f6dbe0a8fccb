# A replica that was killed while it lent a snapshot kept that copy for good

Status: fixed

Rank 3. Found by killing real replicas as a backup began.

**How it showed.** A folder `lent-*.tmp` stayed, and its hard links kept the room of a whole state. `journal/bugs/scripts/operator5/killed_loan_keeps_space.py` at 3b2959cd shows it.

**Cause.** RocksDB builds a copy under that name and then renames it. An opening removed only copies with their final names.

**Fix.** It removes both.

**Test.** `test_a_copy_that_a_killed_replica_left_goes_at_the_next_opening` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
