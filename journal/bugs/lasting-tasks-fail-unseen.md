# An error in a lasting task went unnoticed

Status: fixed

Rank 3. Found by a review of the code. No failure was seen.

**Cause.** Nobody awaited a shard host's pump, the renewal of a check's hosts, the search for its shards, or a replica's watches. The process would have gone on without them.

**Fix.** Each ends its owner (`system/tasks.py`). A ledger client's watches raise their error in its next call.

**Test.** `test_an_error_in_renewing_its_hosts_ends_a_check` in `tests/worker/test_proving.py`.
