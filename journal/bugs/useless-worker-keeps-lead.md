# One useless worker kept the lead at a coordinator that the others could not reach

Status: fixed

Rank 2. Found by checking a record of clients' calls under partial cuts.

**How it showed.** In the script (`journal/bugs/scripts/operator2/useless_worker_keeps_lead.py` at 3b2959cd), two of three workers lose their link to the active coordinator. The third keeps it, but has lost the
ledger or uses another one. The standby never led, and a check of 0.1 s was open after a minute. So it was when polls arrived and their answers did not.

**Cause.** The standby took over only if the active coordinator listed no worker at all.

**Fix.** It takes over if more workers that could work reach only it than work for the active one. A worker that has had no answer for 4 s says so, and counts as silent until it hears one.

**Cost.** After such a silence a worker needs one more round trip. Polls and overviews each gained a field.

**Tests.**

- `test_a_leader_that_most_workers_cannot_reach_is_replaced` in [test_succession.py](../../tests/coordinator/faults/test_succession.py)
- `test_only_workers_that_can_work_keep_the_standby_from_leading` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_worker_that_hears_no_answers_is_answered_at_once_and_counts_as_silent` in [test_deposed.py](../../tests/coordinator/faults/test_deposed.py)
