# A cheaper link cost some origins their plans

Status: fixed

Rank 1. Found by the testing of verdicts, on release 0.6.0.

**How it showed.** After one price of an even ring fell, four origins were `none-found`.

**Cause.** Alike origins share one entry, which kept the ranks of only one of them.

**Fix.** The ledger notes the ranks that each origin was shown, and pricing tries them.

**Test.** `test_no_origin_loses_the_plan_that_it_was_shown` in `tests/coordinator/faults/test_kept_answers.py`.

**Cost.** An answer writes up to one more row for each origin.
