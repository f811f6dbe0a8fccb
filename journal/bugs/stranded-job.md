# Jobs stayed on workers that were cut off from the ledger

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** With some workers cut off from the replicas alone, checks ran for as long as the cut lasted, and easy requests ended `none-found`.

**Cause.** Two copies of a job counted as running even if both were stalled. A check counted as running on any worker that polled. Only writes counted as
stalls, and the mark went with the job.

**Fix.** Each job reports for how long it has stood still, and counts as running only while a copy advances (`coordinator/placing.py`). Queries count as stalls,
and a worker stays marked until the ledger answers it. `status` names such workers.

**Tests.**

- `test_a_job_moves_on_until_it_finds_a_worker_that_advances` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_worker_stays_stalled_after_its_job_has_gone_until_the_ledger_answers` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
- `test_a_job_advances_only_while_its_child_computes` in [test_setbacks.py](../../tests/worker/test_setbacks.py)

**Costs and choices.** Taking the job from a stalled worker was rejected: with full disks, a check of several hours would be thrown away just as it was to be
saved. The first copy stays, and one other moves on.
