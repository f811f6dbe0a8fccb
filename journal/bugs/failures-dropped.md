# Workers drop some of the search's failure verdicts

Status: open

Rank 3. Found by a reading of the project's own records.

**How it showed.** Of a burst of 2,000 failures, a worker keeps about 250. The rest never reach the ledger. None had been acknowledged, and no answer rests on one.

**Cause.** All workers together save at most 50 kB a second of them, and each holds at most 512 KiB for a ledger that is away or full.

**Fix.** None was built. Keeping all would fill the disks, and slowing the search to that rate would cost answers.

**Tests.**

- `test_every_failure_of_a_burst_is_kept_for_the_ledger` in [test_searching.py](../../tests/worker/test_searching.py), expected to fail
