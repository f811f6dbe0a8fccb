# A backlog made coordinators refuse calls with "no quorum"

Status: fixed

Rank 2. Found by the testing of release 0.8.0 at full size.

**How it showed.** With 4,000 requests on networks in batches, 500 stand-in workers and five sound replicas, 37 to 65% of single calls got 503.

**Cause.** A token is tested only after a recent read of the revocations, and the call waits 2 s for that. They came with the page of changes. That page [queued at the leader](batches-hold-up-others.md), and on the active coordinator it counted only once the scheduler had taken all of it in.

**Fix.** A page's revocations count as soon as it arrives. Whenever they are half a second old, a loop of its own reads them with a small query, which the leader answers in its first lane.

**Test.** `test_a_token_is_tested_while_the_scheduler_takes_in_a_backlog` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) holds the scheduler within one page.
