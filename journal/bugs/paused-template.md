# A paused `live-template` process holds a request for ever, beside idle healthy workers

Status: fixed

Rank 2: a hang. Found by the testing of the core.

**Promise.** Pausing any process costs only time, and a live run that a request waits for moves to another worker within 1.5 s.
A run that does not finish goes to another worker.

**How it shows.** `journal/bugs/scripts/core/paused_template.py` at 3b2959cd. SIGSTOP goes to one machine's `live-template` process. A default request whose
live run lands on that machine is still `confirming` after 240 s, twice the run's own deadline. Its worker shows `live`, two workers
of another machine are idle, and `status` has no warning about it. The control ends at once.

**Cause.** `_call_template` (live/forker.py) connects, since the listening socket's backlog takes the call. The run then passes its
deadline, but `Forker.close` waits with no limit for the other end to close. The worker goes on polling, so
`Scheduler._running_jobs` counts on the job, and no limit on a job's time exists anywhere. By the code, a paused forker, or a
paused child that holds a check, a resize or an audit (`Offload.in_child`), holds its job in the same way.

**Fix.** A job whose processes get no CPU time for 4 s goes to another worker as well, and after 30 s it is started again ([stranded-job.md](stranded-job.md)).
So the move takes 4 s here, where that of a paused worker takes 1.5 s.

**Test.** `test_a_job_advances_only_while_its_child_computes` in [test_setbacks.py](../../tests/worker/test_setbacks.py).
