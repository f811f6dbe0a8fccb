# A check ends `inconclusive` without workers that left long before it began

Status: fixed

Rank 2. Found while fixing [the shortage of hosts](shortage-of-hosts-is-the-verdict.md).

**How it showed.** The script (`journal/bugs/scripts/operator7/long_absent_workers.py` at 3b2959cd). Workers have been away for over ten minutes when a check moves to shards. It fills the others' shards and ends `inconclusive`, though it fits once they are back.
A request's proof gave up on any absent worker after ten minutes, and so did all but 16 checks after a takeover. The other way round, a check that had counted a worker waited for ever once that machine was gone.

**Cause.** Each check kept its own count, which began as the most workers of the last ten minutes. Only the worker's own process could lower it.

**Fix.** The ledger holds one roster of workers (`coordinator/roster.py`), and every check and proof waits for that many. Time takes nobody off it. The operator does, by draining a worker or by starting its command with fewer.
A new worker takes an absent one's place, so machines that return under new names do not swell it. A machine that is gone is drained by running one worker under its name, anywhere, beside a `drain` file. `status` names the absent while a check waits.

**Why a wait remains.** A worker that was removed with no word, and one that returns tomorrow, have sent the same messages. The check must not end in the second case, so it cannot in the first.

**Cost.** A check that is too large now waits for workers that were removed without draining at any time, until they are drained or replaced. The ledger has a row for each worker, a report carries up to 24 changes, and a poll one more number.
A restored ledger has its backup's roster. One from 0.6.0 starts with none.

**Tests.** `tests/coordinator/sharing/test_roster.py`, and `test_a_check_waits_for_workers_that_had_been_away_for_ten_minutes_when_it_began` in `tests/coordinator/sharing/test_reservations.py`.
The test before that one had demanded that a later check forget the absent, which is this bug.
