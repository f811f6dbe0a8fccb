# One flipped bit in a manifest hung its replica, and the ledger did not start

Status: fixed

Rank 2. Found by damaging each file of a replica's folder, and shown on real processes.

**How it showed.** With one bit flipped in the type of a record in RocksDB's `MANIFEST`, the replica never returned from opening its state, and the other four waited for it.
A backup hung the leader in the same way, and `restore` never ended. Nothing was lost. `journal/bugs/scripts/operator5/rotten_manifest_hangs.py` at 3b2959cd shows all three.

**Cause.** RocksDB 9.8.4 does not return from a record of a recyclable type in a manifest whose first record has a plain one.

**Fix.** Every opening of a table first walks the record headers of the current manifest, and takes such a type for damage. RocksDB writes none there, and still judges everything else.

No opening hung in 1,216 trials: every type in the first and last record and in a random tail, and every bit of every header.

**Cost.** The manifest is read twice.

**Tests.** `test_a_manifest_whose_rot_would_hang_the_database_is_found_unusable` and `test_a_manifest_that_is_sound_up_to_a_torn_end_opens` in
[test_damage.py](../../tests/ledger/storage/test_damage.py)
