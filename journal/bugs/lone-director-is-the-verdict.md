# A director that was cut off from the other workers saved `inconclusive`

Status: fixed

Rank 2. Found by the testing of the fix for [a check that never ended](too-large-check-never-ends.md), which caused it.

**How it showed.** In the script (`journal/bugs/scripts/operator4/lone_director_is_the_verdict.py` at 3b2959cd), one of four workers cannot reach the others' shard ports, and directs a check. After 696 s it saved "only 1 of 4 workers stay in it". The other three verify it in 10 s.

**Cause.** The director blamed the hosts that did not stay, even if they were all the others. And a check that asked for few shards was lent the same bad host each time.

**Fix.** A check names the hosts that have not stayed, and gets others if any are free. It gives them up only once it has tried every worker. If they are over half of the cluster, it is handed to another director.

**Cost.** If no half of the workers can reach each other, a check that fills its shards stays open, and says why.

**Tests.**

- `test_a_director_that_most_workers_do_not_stay_with_hands_the_check_back` and the next, in [test_proving.py](../../tests/worker/test_proving.py)
- `test_a_host_that_has_not_stayed_is_lent_again_only_if_no_other_is_free` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
