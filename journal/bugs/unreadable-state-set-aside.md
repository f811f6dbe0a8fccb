# A state folder that could not be listed was taken for damage

Status: fixed

Rank 2. Found by trying the neighbours of [a failed open](failed-open-sets-disk-aside.md) on real processes. Release 0.4.0 has it too.

**How it showed.** The running replicas lost the right to list `state-N`, and a backup was taken. Each leader in turn set its healthy disk aside, and after three the ledger refused to start.
`journal/bugs/scripts/operator6/unreadable_state_is_set_aside.py` at 3b2959cd shows it.

**Cause.** RocksDB reports that refusal as a bare `NotFound`, or as `wal_dir not found`, with no errno. Both counted as damage.

**Fix.** Those two, and its message for any other failure to open `CURRENT`, count as passing errors. The replica opens its folder again, which finds a real loss: with any one or two
of the state's files missing, empty or replaced by a folder, all 198 trials opened or were found damaged.

With injected errors, one refused `access` of `CURRENT` also made RocksDB start a new database over the old one. It may now create one only where no `CURRENT` could be found beforehand.

**Tests.** `test_a_folder_that_cannot_be_listed_just_now_is_no_damage` and `test_a_table_that_the_database_fails_to_find_is_not_made_anew` in
[test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
