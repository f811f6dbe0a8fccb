# A folder named `log-*` makes a replica set its disk aside for ever

Status: fixed

Rank 3. Found by the testing of the operator's tools.

**Promise.** A replica sets aside only a bad disk, and is then filled again. It never moves or deletes what it did not put in its folder.

**How it shows.** `journal/bugs/scripts/operator/stray_log_name.py` at 3b2959cd. With a folder `log-archive` in its folder, a restarted replica sets its healthy disk aside,
makes another `set-aside-*` each second, and never rejoins. A file `log-notes.txt` is deleted. It repeated 2 of 2. With `--control` the names begin with `my-`.

**Cause.** `SegmentLog._load` (ledger/storage/segments.py) takes all of `log-*` for its own, while `own_files` (ledger/storage/folder.py) moves only `log-[0-9]*`.

**Fix.** A replica knows its files by their exact form, in one place.

**Tests.**

- `test_an_operators_own_files_in_a_replicas_folder_are_left_alone` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
