# `ledger format` and `restore` made a ledger inside a backup

Status: fixed

Rank 3. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** The backup then looked like an empty ledger.

**Cause.** Only `up` had the guard.

**Fix.** The guard is where every ledger is made, and a restore refuses a folder inside its source.

**Tests.**

- `test_no_ledger_is_made_inside_a_backup` in [test_backups.py](../../tests/ledger/storage/test_backups.py)
