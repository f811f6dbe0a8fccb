# Until an upgraded ledger had applied a command, it served verdicts under a region's old meaning

Status: fixed

Rank 1. Found by a reading of the code after 0.10.0, and reproduced by its test.

**How it showed.** On the rows of 0.8.0, a check was `verified` and an open request showed its plans. A ledger on full disks can stay in that state for long.

**Cause.** Only the first command reopened such checks and cancelled such requests, and queries do not wait for it.

**Fix.** A query shows both as that command will leave them.

**Test.** `test_nothing_is_served_under_the_old_meaning_before_the_first_command` in [test_regions.py](../../tests/upgrade/test_regions.py).
