# A disputed plan bars the search for another

Status: fixed

Rank 1. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** After a dispute a small group got `none-found`, and so did a large one whose installed plan was the disputed one.

**Cause.** The plan still passes a check, so it became the search's best, and nothing dearer was reported. The ledger refused it, and the next turn began in the same way.

**Fix.** A task is given the first 16 digits of every disputed key, and the search takes such a plan for failed. Giving only the problem's own keys would miss a plan that was disputed under another tariff, or through its twin.

**Tests.** `test_a_disputed_plan_bars_no_other_whether_it_is_found_again_or_installed` in [test_barred_plans.py](../../tests/worker/test_barred_plans.py).
