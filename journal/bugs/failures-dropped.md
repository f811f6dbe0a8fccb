# Workers dropped some of the search's failure verdicts

Status: fixed

Rank 3. Found by a reading of the project's own records.

**How it showed.** Of a burst of 2,000 failures, a worker kept about 250. The rest never reached the ledger. None had been acknowledged, and no answer rests on one.

**Cause.** All workers together saved at most 50 kB a second of them, and each held at most 512 KiB for a ledger that was away or full.

**Fix.** The limit on the rate [decides what a search samples](short-searches-fill-disks.md), and drops nothing. A worker holds up to 64 MiB, which one search takes
over ten days to fill, and sends it in batches of 512 KiB. Only past that does it drop any, and count them: stopping the search would hold up answers that a full ledger can still save.

**Tests.**

- `test_every_failure_of_a_burst_is_saved_in_batches_of_bounded_size` and `test_a_day_of_searching_saves_under_five_gigabytes` in [test_searching.py](../../tests/worker/test_searching.py)
