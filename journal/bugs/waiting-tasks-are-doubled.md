# Jobs that waited for a busy ledger were handed out again

Status: fixed

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** Under 4,000 requests on 500 stand-in workers, one or two tasks were dropped for each that was done, with no fault. One live run was handed out 28 more times after it had been done.

**Cause.** A job whose read or write waited in the ledger's queue reported that it stood still. After 4 or 10 s the coordinator gave it to another worker too, which added the same call to that queue. Only a task's write was exempt. A finished job also "stood still" while the coordinator had yet to read of its end.

**Fix.** While any call waits, the worker tests whether it reaches a replica that has a leader. If so, its waiting jobs count as advancing. A job that its worker has reported done is not doubled.

The first version tested that with a small read. Under load such a read waits over a second for the follower to apply the log, so single requests' tasks were still doubled. The test now waits for no log.

**Cost.** A worker whose write is never answered by a ledger that it does reach, as with full disks, says so after 30 s and not after 1 s.

**Tests.** `test_a_task_does_not_stand_still_while_its_read_waits_at_a_ledger_that_answers` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py), and `test_a_live_run_that_is_done_goes_to_nobody_else_while_the_ledgers_news_is_late` in [test_backlogs.py](../../tests/coordinator/sharing/test_backlogs.py).
