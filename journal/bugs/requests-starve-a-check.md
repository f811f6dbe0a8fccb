# One engineer's requests could starve another's check

Status: fixed

Rank 2. Found by the check of a record of clients' calls (seed 9302), and then with no fault (`requests_starve_a_check.py` in `journal/bugs/scripts/operator2` at 3b2959cd).

**How it showed.** On two workers, one engineer sent 630 requests. Another's check at n=4 was still queued after 42 s, and takes no time alone.

**Cause.** A check went only to an idle worker, or to one that held a job which no request waited for. A test of each kind of job against floods of each kind showed more of the same:

- Between engineers with nothing running, the oldest job went first. So a flood of short jobs always won.
- Audits came after every engineer's first check.
- Three checks on shards, or three proofs that nobody waited for any more, filled a worker for days.
- A stream of brief jobs kept a lone worker from searching at all.
- While searches were open, a check that a worker could not do went back to that worker, if it held the only other check.

**Fix.** Jobs stand in lanes, and a lane with nothing running goes first, in turn with others like it. What requests wait for and all other jobs have separate places on a worker, and a job on shards takes none.
So the head of a lane waits for at most one job of each other lane. A lone worker puts its search off for at most half of the time. A check that has failed may go to any worker.

Seed 9302 then held. A worker that `status` shows as idle under such a flood is between the end of a job and the next plan: that was so in 5% of 600 samples, and never in more than three in a row.

**Cost.** A check, an audit or an overdue live run may now share a processor with a proof that a request waits for. A worker may compute eleven jobs at once, where it had eight.

**What is left.** Live runs that follow their answers, and proofs to redo, are in nobody's name. Each of those two lanes is served oldest first.

**Tests.** [test_turns.py](../../tests/coordinator/sharing/test_turns.py)
