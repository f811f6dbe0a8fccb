# A refill kept a file that its own disk could not read

Status: fixed

Rank 3. Found by a review of the refill's code. It was not seen on a real disk.

**How it showed.** By reading, a bad sector under a fetched file would fail every later attempt, so the replica would never be filled.

**Cause.** The files of a refill were discarded after a wrong checksum, but not after an input error.

**Fix.** An input error discards them too. Other errors, such as too many open files, keep them.

**Test.** [test_unreadable_draft.py](../../tests/ledger/storage/test_unreadable_draft.py).
