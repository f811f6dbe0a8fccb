# `--accept` drops a link of a group that has a typing error

Status: fixed

Rank 3. Found by the testing of studies in release 0.8.0.

**How it showed.** South's faults read "1 crsh", and a link that it shared was retired with no word.

**Cause.** An unreadable group has no network before or after, so it seemed unchanged.

**Fix.** For such a group the rows of links are compared. The reader collects them, with the spans of its routes, even where one cannot be read.

**Tests.** `test_a_link_of_a_group_that_cannot_be_read_is_not_dropped` in tests/study/test_saving.py.
