# A live run that can never finish keeps its request open

Status: fixed for a run that is only slow. A fault that every worker has for good is a limit

Rank 2. Found by a reading of the fixes to jobs.

**How it showed.** If every worker hands the winner's run back for ever, the request stays open until it is cancelled. Its `delay` and `status` give the reason.

**Cause.** A run had 120 s on every try, so on workers that are too slow for that none could finish. Any other cause is a lack of disk, memory, files or processes, or a bug in the run itself.

**Fix.** Each time a protocol's run uses up its time on a worker, the next one there gets twice as much.

**Why the rest stays.** Until the repair, a fault that lasts for good looks the same as one that is about to be repaired. So any rule that ends the request also ends it for a
passing fault, which [let unconfirmed answers out](live-run-never-retried.md). The request is answered as soon as one worker is repaired, upgraded or added.

Another protocol's run could serve as a control: if it ends on the same workers, the fault is this protocol's. But a disk or memory that is only nearly full passes a small run and fails a large one, so that too would let a fault decide the answer.

We also looked for a sound protocol whose run cannot finish on healthy workers. The winners of 11 extreme shapes, from n=2 under `crash:0` to n=32 under `crash:31` and `byzantine:10`, were all confirmed.

**Tests.**

- `test_a_live_run_that_needs_more_than_the_usual_time_finishes_in_the_end` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
- `test_a_request_ends_though_no_worker_can_ever_finish_its_live_run` in [test_open_limits.py](../../tests/coordinator/faults/test_open_limits.py), expected to fail

## In 0.6.0

The argument was read again and holds. The expected failure became `test_a_request_whose_live_run_no_worker_can_finish_says_why_and_ends_with_a_repair_or_a_cancel`.
