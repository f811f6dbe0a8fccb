# A very slow worker drops right plans, and the answer is `none-found`

Status: fixed

Rank 1. Found by the testing of the cluster.

**How it showed.** In the script (`journal/bugs/scripts/cluster/slow_worker_drops_plans.py` at 3b2959cd), a seeded request on `ring-15` has a budget of 1,200. A calm worker answers with a plan of 659 after 3 to 4 CPU-seconds.
With 2% of a core, it is `none-found` after 8 CPU-seconds in four runs of four, and the best plan costs 1,474. At 4% that happened in two runs of four, and at 10% not in the one run.

**The promise.** Pausing a process costs time, and never a right answer.

**Cause.** `PlanReferee.judge_plan` in `search/plans/referee.py` gives its check 0.7 s by the wall clock, and stretches that at most fourfold. If it runs out, and any plan is known, even one over the budget, the candidate is treated as refuted.
The CPU time still counts as search. By the code, a default search would then be `spent`, so later requests would be refused at once. That was not run.

**Fix.** The check is repeated with more time until one try has had its CPU time. With 2% of a core, the script now finds the plan of 659 after 4.4 CPU-seconds, in three runs of three.

The search's other limits by the clock decide no outcome. Without a network, a find whose check runs out is handed over unchecked. The rest only shorten texts, pick failures to save, or end a slice. A search is `spent` only after its CPU time.

**Test.** tests/search/networks/test_starved.py.
