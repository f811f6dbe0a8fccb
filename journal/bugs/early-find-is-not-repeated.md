# A worker told a new coordinator of only its last 32 finds

Status: fixed

Rank 1. Found by a reading during the testing of the cluster. It was shown in a worker's search alone, and not on real processes.

**Cause.** An early quick protocol could be pushed out by cheaper slow ones, while it still barred the search from finding its like. If it was unproved at a takeover, a request with a limit on steps could then end `none-found`.

**Fix.** An older find is kept unless a later one is as good in every cost, and as well checked.

**Test.** tests/worker/test_repeated_finds.py.
