# A backup of a running earlier release was no way back

Status: fixed

Rank 3. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** It was labelled with the new format, so the earlier release refused it.

**Cause.** The backup did not know the lender's format.

**Fix.** The backup is refused, and the message says to use the running release. Earlier releases do not say which of them they are, so the right
label cannot be had.

**Tests.**

- `test_a_running_ledger_of_an_earlier_release_is_not_backed_up_under_this_format` in [test_backups.py](../../tests/ledger/storage/test_backups.py)
