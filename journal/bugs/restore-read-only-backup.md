# A write-protected backup could not be restored

Status: fixed

Rank 2. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** The restore failed with "Permission denied", and left a draft that it could not remove.

**Cause.** It copied the modes.

**Fix.** It copies only the content.

**Tests.**

- `test_a_restore_takes_no_modes_from_a_write_protected_source` in [test_backups.py](../../tests/ledger/storage/test_backups.py)
