# A failover turned a plan that was found into `none-found`

Status: fixed

Rank 1. Found by the check of clients' records, on release 0.6.0.

**How it showed.** A request with `--time` ended a second after a restart, with no plan.

**Cause.** Its effort was saved, but not that a find awaited its proof. Only requests without a network had that rule.

**Fix.** Both kinds of search share `LostFinds`.

**Test.** `test_a_plan_that_is_lost_before_its_proof_is_searched_for_again` in `tests/coordinator/faults/test_kept_answers.py`.

**Cost.** Such a request is searched for again.
