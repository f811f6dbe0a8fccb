# A backlog makes coordinators refuse calls with "no quorum"

Status: open

Rank 2. Found by the testing of release 0.8.0 at full size.

**How it showed.** With 4,000 requests on networks in batches, 500 stand-in workers and five sound replicas, 37 to 65% of single calls got 503. That load has not been run again since the pages of changes grew.

**Cause.** A token is tested only after a recent page of changes has been read, and the call waits 2 s for that. The page [queues at the leader](batches-hold-up-others.md), and on the active coordinator it counts only once the scheduler has taken all of it in.

**A fix, not built.** Read revocations with a small query of their own, which the leader answers first.

**Test.** `test_a_token_is_tested_while_the_scheduler_takes_in_a_backlog` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) is expected to fail. It holds the scheduler within one page.
