# A dispute's alarm listed only the first 1,000 requests

Status: fixed

Rank 2. Found by a reading of the project's own records.

**How it showed.** With 1,001 requests that were given a disputed key, the alarm named 1,000. The key still left every answer.

**Cause.** The list is stored in the alarm, which is one record of bounded size.

**Fix.** The coordinator reads the rest from the ledger in pages, for the list of alarms and for `show`. That completes old alarms too. A withdrawal's alarm still names 1,000, and
`withdraw --dry-run` [lists all](withdrawal-list-cut.md).

**Cost.** The reply grows with the requests. The query is new, so such an alarm can be read only once the replicas are upgraded.

**Test.** `test_an_alarm_lists_every_request_that_was_given_the_disputed_key` in [test_withdrawals.py](../../tests/catalog/test_withdrawals.py).
