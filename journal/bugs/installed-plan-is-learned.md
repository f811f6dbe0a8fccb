# An engineer's installed plan is saved as the search's own find

Status: fixed

Rank 3. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** With idle workers, five of five verdicts on installed plans were given to the learner.

**Cause.** A spare seed got the text as a start, and reported it as a find.

**Fix.** A find whose text is an installed plan has no note.

**Tests.** `test_an_installed_plan_that_a_search_starts_from_stays_the_engineers` in [test_barred_plans.py](../../tests/worker/test_barred_plans.py).
