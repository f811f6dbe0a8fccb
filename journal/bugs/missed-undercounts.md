# `missed` gives too small a count

Status: fixed

Rank 1. Found by the testing of epochs and output.

**How it showed.** A program went back to a position before a `missed` event that had been pruned. It was told of 4,101 broadcasts and
lacked 11,743.

**Cause.** A gap in the log counts one broadcast for each position, and the pruned entry had stood for thousands.

**Fix.** Such entries outlast the history. Past 64 in one lane, the oldest count is added to the next, so the sum is never too small.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd: `test_a_count_of_missed_broadcasts_outlasts_the_history`.
