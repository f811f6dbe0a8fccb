# A cancel just after a takeover loses the mark `suggested`

Status: fixed

Rank 1. Found by reading the code of 0.10.0, and reproduced by its test.

**How it showed.** A new run could save a group's rows without their advice over those of the run before it.

**Cause.** The ledger keeps the rows with the most finished variants. Advice that names a variant which was asked for anyway did not raise that count.

**Fix.** Finished advice counts as a step.

**Test.** `test_a_group_with_its_advice_outranks_what_a_new_run_saves_before_it_has_that` in tests/study/test_setbacks.py.
