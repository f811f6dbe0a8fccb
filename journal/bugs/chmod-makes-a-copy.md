# After a `chmod -R`, `attest` refused the original folder as a copy

Status: fixed

Rank 3. Found by the testing of the fix for [attesting an old disk](attest-old-disk.md). No release had it.

**How it showed.** The modes of a running replica's files were changed. Later `attest` said that its folder was a copy.
`journal/bugs/scripts/operator2/chmod_makes_a_copy.py` at 3b2959cd shows it.

**Cause.** A folder was known by a file's time of change, which `chmod`, `chown` and a hard link also move.

**Fix.** It is known by the inode and the time of birth of `floor`. Renewing the old mark every few seconds was rejected, since it misses a change to a stopped
replica's files.

**Test.** `test_only_a_copy_is_taken_for_one` in [test_storage.py](../../tests/ledger/storage/test_storage.py).
