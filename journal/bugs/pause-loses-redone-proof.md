# A ten-minute pause dropped redone proofs from the queue

Status: fixed

Rank 1. Found by the testing of jobs, on release 0.4.0.

**How it showed.** After a restore and a pause of 605 s, old answers stayed `none-found`, and a check ended as not re-checked.

**Cause.** The re-check's 600 s were on the clock, and the job left the queue whatever came of it.

**Fix.** A worker's re-checks count CPU time, and its local checks have no limit on time. A proof to redo has no limit at all, and is handed back unless it was
decided. The upgrade queues again those that 0.4.0 dropped.

**Tests.**

- `test_a_pause_does_not_use_up_a_rechecks_time` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
- `test_a_proof_to_redo_that_is_not_decided_stays_queued` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
- `test_a_proof_to_redo_that_format_4_dropped_is_queued_again` in [test_runs.py](../../tests/catalog/test_runs.py)

**Costs and choices.** The limit is a timer signal in the worker's child, so the re-checker itself is unchanged.
