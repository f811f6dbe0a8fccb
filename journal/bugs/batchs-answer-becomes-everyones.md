# A batch's dearer answer becomes everyone's, without its warning

Status: fixed

Rank 1. Found by the design review of release 0.8.0.

**How it showed.** A batch answered 332 and warned that it had left out the slow proof of a 249. The same question alone then got 332 with no search and no warning. A request that came during the batch's live run erased the batch's warning too.

**Cause.** The proof was dropped and the search saved as ripe. The warning was kept on the problem, where the next request cleared it.

**Fix.** Warnings go to the ledger with the decision to close, and are fixed with the answer. Idle workers finish the proof, and a later single request waits for it. The costs of the best find without a verdict stay in the ledger, so it is looked for again if its text is lost. See [who owns what](../requests/owners-and-states.md).

**Tests.** `test_a_plan_whose_proof_a_batch_did_not_wait_for_reaches_the_next_request`, `test_a_batchs_warning_outlasts_a_request_that_comes_during_its_live_run` and `test_a_later_request_is_warned_of_a_find_that_was_too_large_to_prove` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
