# A check that killed its worker went on to kill the next, for ever

Status: fixed

Rank 2. Found by reading the code, on release 0.4.0.

**How it showed.** It was reproduced with scripted workers only.

**Cause.** Losing a worker never counted against its job.

**Fix.** A worker that comes back in a new life has died, which a cut does not show. Jobs that have seen two deaths are kept apart and rest between tries. After
eight with no other job beside it, a check ends `inconclusive` and says why. The count starts again when a worker dies without a suspect job.

**Tests.**

- `test_a_check_that_kills_worker_after_worker_is_given_up_with_that_reason` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_check_is_not_blamed_while_other_workers_die_too` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)

**Costs and choices.** Eight kills of just the check's worker cannot be told from this. A new coordinator starts the count again. The death of a shard's host is
not counted, since a sharded check must survive those.
