# A dispute's alarm lists only the first 1,000 requests

Status: open

Rank 2. Found by a reading of the project's own records.

**How it showed.** With 1,001 requests that were given a disputed key, the alarm names 1,000. The key still leaves every answer.

**Cause.** The list is stored in the alarm, which is one record of bounded size.

**Fix.** None was built. The ledger knows them all, so a query in pages would do, as it does for [a withdrawal](withdrawal-list-cut.md).

**Tests.**

- `test_an_alarm_lists_every_request_that_was_given_the_disputed_key` in [test_open_limits.py](../../tests/coordinator/test_open_limits.py), expected to fail
