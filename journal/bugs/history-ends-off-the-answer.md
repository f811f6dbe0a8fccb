# The best cost over time ended on other figures than the answer's

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** 114.3 against 111.0 in a partial answer, and 18 ms against 22 with installed plans.

**Cause.** The history chose plans by a rule of its own, which counted those over the budget and ignored installed ones.

**Fix.** It calls the answer's `chosen` at each arrival.

**Cost.** A stored gain may have `unserved`, from format 7 on. Histories that earlier releases stored stay as they were.

**Tests.** `test_the_history_of_a_partial_answer_ends_on_its_figures` and `test_the_history_counts_the_installed_plans_that_are_kept` in `tests/web/test_console_answers.py`.
