# A check waits for ever for a drained worker that stops with the coordinator

Status: fixed

Rank 3. Found by the testing of [the removed time limit](shortage-of-hosts-is-the-verdict.md#no-time-limit), which caused it.

**Promise.** A check waits ten minutes for a drained worker (docs/deploy.md).

**How it shows.** The script (`journal/bugs/scripts/operator7/drain_forgotten_at_takeover.py` at 3b2959cd). One of four workers shows as `drained`. The coordinator and the workers are restarted without it.
After twelve minutes a check that is too large still says that it needs four.

**Cause.** `Headcount.to_save` (coordinator/headcount.py) includes drained workers that still run, since the next coordinator is to see them for itself.

**Fix.** Their names are saved with the counts.

**Cost.** While a sharded check is open, each report carries the names of the draining workers.

**Test.** `test_nor_for_a_drained_worker_that_stops_with_the_coordinator` in `tests/coordinator/sharing/test_reservations.py`.
