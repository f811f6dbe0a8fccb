# Workers that cannot start a thread hold a search for ever, and get sound protocols rejected

Status: fixed

Rank 2: a hang, or a wrong `none-found`, after a machine reaches its limit of tasks (`TasksMax`, a container's pid limit).
Found by the testing of the core, from a lead.

**Promise.** A worker that cannot do a job hands it back, and that costs no try. Faults cost time and never a right
answer. An acknowledged request ends.

**How it shows.** `journal/bugs/scripts/core/workers_without_threads.py` at 3b2959cd. A preloaded library fails `fork` and `pthread_create` with EAGAIN.

- Eight such workers and two healthy ones. A request for n=10, `crash:1`, budget 200 is still `searching` when the script gives up,
  with 0 CPU-seconds. Four of the broken workers hold the search, the healthy ones are idle, and `status` has no warning about it.
- With `--proofs`: two such workers and a healthy one, at one address. A request at the lower bound with `max_steps` 1 ends
  `none-found`, although its effort shows about ten verified candidates. Looser requests get a dearer front. This depends on which
  workers get the proof, so the script tries up to 12 requests.

The control finds each in under 0.1 s of search.

**Cause.** `Offload.on_thread` (worker/offload.py) raises `RuntimeError("can't start new thread")`.

- `_Shift._search` (worker/process.py) logs it and starts the search again at the next poll. The coordinator never hears of it. A search
  gets more than its first four workers only for CPU time, so `Scheduler._place_searches` leaves it where it is.
- `_setback` (worker/jobs.py) calls it `crashed`. The second crash is final, `do` reports the proof as done, and
  `Candidates.prune` rejects the text. The same holds for a resize, which then counts as tried.

By the code, `Offload.in_child` also needs a new thread to reap its child, and leaves a zombie without one.

**Fix.** A thread that cannot start is the worker's own trouble, so the job is handed back at no cost. A worker whose search fails that way says so in its polls, and
others get its work. Children are reaped without a thread.

**Tests.** `test_a_worker_that_cannot_start_a_thread_says_so` in [test_setbacks.py](../../tests/worker/test_setbacks.py), and `test_a_resizing_that_failed_is_not_taken_as_tried` in
[test_proving.py](../../tests/worker/test_proving.py).
