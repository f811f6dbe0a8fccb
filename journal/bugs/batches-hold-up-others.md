# Another engineer's single question waits behind batches

Status: open

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** Beside 4,000 requests in batches on 500 stand-in workers, a question that takes 1.5 s alone took a median of 46 to 55 s. A page of changes now holds up to eight times as many items, and that load has not been run again.

**Cause.** The leader answers all reads in one queue, where a coordinator's stand behind the workers'. A coordinator also hears of a single request only after all earlier changes, and its task reads through the same queues as the batches' tasks.

**A fix, not built.** Answer coordinators' reads first and batches' last, and hand a single request to the scheduler in the reply that saves it.

**Test.** `test_the_leader_answers_a_coordinator_before_a_backlog_of_workers` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) is expected to fail. It shows only the leader's queue.
