# A worker's short lack of files or memory makes answers dearer, or `none-found`, for good

Status: fixed

Rank 2: a wrong answer after a passing fault of one worker. Found by the testing of the core, under load with limits on open files.

**Promise.** No answer is dearer than what the ledger could get by resizing. A worker that cannot start a process hands the job back, and that is no try.

**How it shows.** `journal/bugs/scripts/core/shortage_drops_resizing.py` at 3b2959cd. The ledger holds a protocol for n=5, `byzantine:1`. The only worker has room for just two more
open files, for 5 s. A `--time 0` request for n=16 with a budget of 500 ends `none-found`, and so does another 15 s after the shortage is over. The
control finds both. Under load, the same fault gave a default request 96 messages where resizing gives 87. It also made checks and winners'
live runs `inconclusive` for good within seconds, with no 30 s of patience.

**Cause.** The forked child fails in `_become` (system/processes.py), before the handler in `_start` (worker/offload.py) that reports a local error. That
handler also lets `MemoryError` through. So `Offload.in_child` raises `ChildFailed` and not `Unable`. The second crash is final, and `do` (worker/jobs.py)
reports the resize as done with no finds. `Family._finish_carrying` (coordinator/family.py) then saves it as tried. In a live run, a node's
"Too many open files" becomes `unfinished`, and `_run_live` excuses only a full disk.

**Fix.** A child reports each error of its computation, so one that exits without a word never got that far, and counts as the worker's own trouble. So do
`MemoryError` and a library that cannot be loaded. An unfinished live run is never a result ([live-run-never-retried.md](live-run-never-retried.md)).

**Test.** `test_a_child_that_fails_before_it_computes_does_not_count_against_its_job` in [test_setbacks.py](../../tests/worker/test_setbacks.py).
