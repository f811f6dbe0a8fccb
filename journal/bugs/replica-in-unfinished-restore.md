# `rbfoundry replica` starts in an unfinished restore, which then cannot be run again

Status: fixed

Rank 3. Found by the testing of the ledger's fixes.

**Promise.** If `restore` is interrupted, "run it again: until then every other command refuses `new`" (docs/recovery.md).

**How it shows.** `journal/bugs/scripts/operator/replica_in_unfinished_restore.py` at 3b2959cd. After a killed restore, `rbfoundry replica 1 --folder new/replica-1` runs and
makes that folder. The second restore then exits with 2: "new/replica-1 exists". `up` no longer speaks of the restore, and says that too many disks
are lost. It repeated 3 of 3, and passes with `--control`.

**Cause.** `run_replica` (replica/process.py) does not look for `restore-unfinished` beside its folder. `require_data_folder` and `format_ledger`
(ledger/storage/folder.py) take any replica's folder, even a blank one, for a finished ledger.

**Fix.** `rbfoundry replica` refuses to make its folder beside an unfinished restore.

**Test.** `test_no_replica_starts_in_an_unfinished_restore` in tests/ledger/storage/test_backups.py.
