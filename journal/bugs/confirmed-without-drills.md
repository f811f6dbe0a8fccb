# Live runs that early builds confirmed with no drill still counted

Status: fixed

Rank 1. Found by reading the manual's own limits, on release 0.4.0.

**How it showed.** Such a run could confirm a wrong protocol, and was never repeated.

**Cause.** Any confirmed run settled its key.

**Fix.** A run with no drill does not count, and the review of [next-winner-never-run.md](next-winner-never-run.md) orders another.

**Tests.**

- `test_a_run_that_was_confirmed_without_drills_does_not_count` in [test_runs.py](../../tests/catalog/test_runs.py)
