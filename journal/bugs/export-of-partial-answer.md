# `export --request` passed an answer that had lost a plan

Status: fixed

Rank 3. Found by the testing of disputes and learning, on release 0.6.0.

**How it showed.** It said `VERIFIED` and exited with 0.

**Cause.** It read only the plans that were left.

**Fix.** Without a key it refuses an answer that lacks some origin's plan.

**Test.** `test_an_answer_that_has_lost_a_plan_is_not_exported` in `tests/cli/test_doubted.py`.
