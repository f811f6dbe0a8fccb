# Tasks that wait for a busy ledger are handed out again

Status: open

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** Under 4,000 requests on 500 stand-in workers, one or two tasks were dropped for each that was done, with no fault.

**Cause.** A task whose read waits in the ledger's queue reports that it stands still. After 10 s the coordinator gives it to another worker too, which adds the same read to that queue.

**A fix, not built.** Count a wait as progress while the ledger answers the worker's probes, as `write_patiently` does for writes.

**Test.** `test_a_task_does_not_stand_still_while_its_read_waits_at_a_ledger_that_answers` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) is expected to fail. It shows the worker's report.
