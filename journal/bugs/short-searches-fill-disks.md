# Nothing bounds the failures that short searches save

Status: open

Rank 3. Found by the [second reading of changed tests](../testing/review-of-changed-tests.md).

**How it shows.** Release 0.4.0 saved at most 4.3 GB of failures a day, whatever the workers searched. Now that holds only of long searches. If every
would-be answer failed, 500 workers on searches of 4 s would save 67 GB a day. Real ones save far less: six searches of 3.5 s, of three shapes, saved none.

**Cause.** The limit on the rate went with [failures-dropped](failures-dropped.md). A young search saves more often, and each search starts young.

**Fix.** None was tried. A worker could keep one sampling clock for all its searches, which would drop nothing that has been sampled.

**Test.** `test_a_day_of_searching_on_500_workers_saves_under_five_gigabytes` in [test_searching.py](../../tests/worker/test_searching.py) is expected to fail for short searches.
