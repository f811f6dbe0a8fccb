# A check ends `inconclusive` without workers that left long before it began

Status: open

Rank 2. Found while fixing [the shortage of hosts](shortage-of-hosts-is-the-verdict.md).

**How it shows.** Workers have been away for over ten minutes when a check moves to shards. It fills the others' shards and ends `inconclusive`, though it would fit once they are back. It must then be asked again.

**Cause.** `coordinator/headcount.py` begins a check's count with the most workers of the last ten minutes.

**Why it stays.** Such workers look like ones that were removed without draining. Counting them for good would keep every later check that is too large open for ever, and nothing can drain a worker that is gone.
A fix needs a way for the operator to state the cluster's size. That has not been tried.

**Test.** `test_a_check_waits_for_workers_that_had_been_away_for_ten_minutes_when_it_began` in `tests/coordinator/test_reservations.py` is expected to fail.
