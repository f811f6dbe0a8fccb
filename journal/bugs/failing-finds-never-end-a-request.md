# A request never ends if all its searchers end with finds that fail

Status: fixed

Rank 2. Found by a review and the simulated cluster after release 0.8.0.

**How it showed.** A request whose unchecked finds all failed their proofs was searched without end. It was not shown on real processes.

**Cause.** It waited for one searcher to last 20 CPU-seconds, but a searcher with an unproven find is not kept.

**Fix.** Such a searcher counts as having lasted.

**Tests.** `test_a_request_ends_although_each_of_its_searchers_ends_early_with_a_find_that_fails` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
