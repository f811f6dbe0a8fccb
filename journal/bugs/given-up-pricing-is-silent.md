# A pricing that was given up counted as nothing to price

Status: fixed

Rank 1. Found by the review of the code for requests, on release 0.6.0.

**How it showed.** Long installed plans made every pricing of their placements fail, and the answer blamed the atlas.

**Cause.** Pages of starts were bounded by count, and nobody read that a job had been given up.

**Fix.** Pages are bounded by bytes. A search records the jobs that did not finish, the answer names them, and it is not reused for a repeat.

**Test.** `test_an_answer_says_that_a_job_was_given_up` in `tests/coordinator/faults/test_kept_answers.py`.
