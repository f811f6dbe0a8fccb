# One engineer's long checks held up all other checks, audits and promised live runs

Status: fixed

Rank 2. Found by the testing of requests, on release 0.4.0.

**How it showed.** A small check waited for a long one to end, and the audit and the run until none was queued.

**Cause.** Only a worker with no job got one of these, and checks went first.

**Fix.** An engineer's first check, and one job of each audit, of the proofs to redo and of the promised runs, go before the rest, and beside a running check if
no worker is free.

**Tests.**

- `test_one_engineers_long_checks_hold_up_no_other_check_audit_or_promised_run` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)

**Costs and choices.** A worker may hold three checks, and so three times their memory. Taking workers back was rejected, since it throws work away.
