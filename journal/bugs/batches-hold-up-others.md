# Another engineer's single question waits behind batches

Status: fixed

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** Beside 4,000 requests in batches on 500 stand-in workers, a question that takes 1.5 s alone took a median of 46 to 55 s. A page of changes now holds up to eight times as many items, and that load has not been run again.

**Cause.** The leader answers all reads in one queue, where a coordinator's stand behind the workers'. A coordinator also hears of a single request only after all earlier changes, and its task reads through the same queues as the batches' tasks.

**Fix.** Every queue of a replica has [lanes](../ledger/followers-serve-workers.md), and so has the log of changes. A batch's commands wait outside the log, and at a follower that is behind. Beside 4,000 requests on 500 stand-ins, a single request's read takes 0.16 s and its write 0.09 s, on a machine with a load of 28.

**Test.** [test_lanes.py](../../tests/ledger/commands/test_lanes.py) has one for each queue.
