# After an interrupted restore, `up` served an empty ledger

Status: fixed

Rank 2. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** `up` deleted the draft and formatted the folder, without a word.

**Cause.** Nothing told a restore's draft from a format's, and Ctrl-C removed even that.

**Fix.** A restore first saves a mark, which goes only when the five folders are in place. Every other command refuses a marked folder, and one with a
draft that 0.4.0 left.

**Tests.**

- `test_an_interrupted_restore_is_not_taken_for_an_empty_ledger` in [test_backups.py](../../tests/ledger/storage/test_backups.py)
