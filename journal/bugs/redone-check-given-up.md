# A verified check became `inconclusive` for good if its redo was killed

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** In the script (`journal/bugs/scripts/operator4/redone_check_given_up.py` at 3b2959cd), a check is verified, and the ledger is backed up and restored. The redo is killed eight times, as for lack of memory. The check then read `inconclusive`, and nothing tried again.

**Cause.** [The earlier fix](redone-check-loses-pass.md) covered only a full shard. The coordinator gave a redone check up like any other, and the worker saved any other failure to decide.

**Fix.** A redone check is never given up. It is handed back unless it is decided, or reaches the limit on states that its engineer set.

**Tests.**

- `test_a_check_that_was_decided_once_is_never_given_up` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_check_to_redo_that_is_not_decided_stays_queued` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
