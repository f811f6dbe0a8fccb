# `status` called protocols proven after their build was withdrawn

Status: fixed

Rank 3. Found by the testing of clients.

**How it showed.** With the only re-checker build withdrawn, `status` and the console counted 579 as proven, while the atlas had none.

**Cause.** The number is a total of all that the ledger has saved, like those beside it.

**Fix.** It reads "ever proven".

**Test.** `test_health_names_restarts_and_counts_open_checks_apart` in [test_console_truth.py](../../tests/web/test_console_truth.py).
