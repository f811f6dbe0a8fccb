# A repeated question missed a cheaper plan

Status: fixed

Rank 3. Found by the review of the code for requests, on release 0.6.0.

**How it showed.** It kept 312, though the atlas had gained 307.

**Cause.** The head of a move-to-front list stood for the whole list.

**Fix.** Each family has a counter that only rises.

**Test.** `test_a_repeat_gets_a_cheaper_plan_though_its_own_is_the_newest_again` in `tests/coordinator/faults/test_kept_answers.py`.
