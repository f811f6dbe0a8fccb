# One failed `open` set a healthy disk aside

Status: fixed

Rank 3. Found by failing the file calls of real replicas at random.

**How it showed.** As a replica opened its folder, the first `open` of RocksDB's `CURRENT` failed with EIO. The disk was set aside as damaged, and filled again.
`journal/bugs/scripts/operator5/failed_open_sets_disk_aside.py` at 3b2959cd shows it.

**Cause.** RocksDB tries that file again, and if it then opens, reports "Invalid argument: Direct I/O is not supported" without the errno. Every invalid argument counted as damage.

**Fix.** That message counts as a passing error, so the replica tries again. Failing each of the 542 file calls of an opening, append, flush, scrub and loan in turn showed no other such call.

**Test.** `test_a_file_that_opens_at_the_second_try_is_no_damage` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
