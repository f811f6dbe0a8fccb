# A new tariff gave the cheapest plan, whatever was preferred

Status: fixed

Rank 3. Found by the review of the code for requests and the testing of verdicts, on release 0.6.0.

**How it showed.** `--prefer fastest --time 0` gave 61 ms, though a plan of 50 ms was held.

**Cause.** The pricing job had only the limits.

**Fix.** It has the whole question, and ranks as the ledger does.

**Test.** `test_a_new_tariff_gives_the_plan_that_is_preferred` in `tests/coordinator/faults/test_kept_answers.py`.

**Cost.** For `fastest` it works out the delay of every start within the budget.
