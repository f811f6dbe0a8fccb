# A study ends without its advice after a withdrawal

Status: fixed

Rank 1. Found by the independent record of the cluster's clients in 0.9.0, on real processes.

**How it showed.** A build was withdrawn between the answers to a study's trials and its reading them. The study left one suggestion out, and said of another that a cheaper choice gave no plan. Cancelling the trials did the same.

**Cause.** Searches and resumed questions were asked again if their answer was retracted, each by a loop of its own. Trials were not, and took any answer without plans for a failed search.

**Fix.** The batch asks again for every answer that is retracted when it is first read, in one place. A cancelled trial is asked again too, since no row could show the cancel.

**Test.** `test_advice_takes_no_retracted_or_cancelled_trial_for_one_that_failed` in tests/study/test_setbacks.py.
