# An audit of long files never ended

Status: fixed

Rank 1. Found by the testing of jobs, on release 0.4.0.

**How it showed.** After 40 checks of a file of 240,000 characters, an audit failed for ever, with no warning.

**Cause.** All findings of 64 verdicts went into one command, with their texts, and that passed 8 MiB.

**Fix.** A range is saved in pieces of 1 MiB of text. `status` warns of any job that keeps failing.

**Tests.**

- `test_an_audit_of_long_texts_is_saved_in_pieces` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
