# Nothing bounded the failures that short searches save

Status: fixed

Rank 3. Found by the [second reading of changed tests](../testing/review-of-changed-tests.md).

**How it showed.** Release 0.4.0 saved at most 4.3 GB of failures a day, whatever the workers searched. Then that held only of long searches. If every
would-be answer failed, 500 workers on searches of 4 s would save 67 GB a day. Real ones save far less: six searches of 3.5 s, of three shapes, saved none.

**Cause.** The limit on the rate went with [failures-dropped](failures-dropped.md). A young search saves more often, and each search starts young.

**Fix.** Each worker has its share of 0.4.0's 50 kB a second again. While that is used up its searches sample no failure, so none that has been sampled is dropped.
One sampling clock for each worker would have bounded neither large traces nor more than 500 workers.
More than 500 workers also share their bursts of 512 KiB, or 2,000 would save 5.4 GB on their first day.

**Test.** `test_a_day_of_searching_saves_under_five_gigabytes` in [test_searching.py](../../tests/worker/test_searching.py)
