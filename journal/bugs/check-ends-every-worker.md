# A sharded check that runs its workers out of memory is handed out again for ever

Status: open

Rank 2: a crash loop that one engineer's check causes on every worker. Found by the testing of the core, from a lead.

**Promise.** An acknowledged check ends. A check that crashes is inconclusive after two crashes. One worker out of memory stops no
other, and checks hold up no request.

**How it shows.** `scripts/core/check_ends_every_worker.py` stands in for the out-of-memory killer: it kills any process of a worker
that passes 400 MiB. The check is Bracha at n=32, `byzantine:10`, `reduce: placements`, on two shards. Both workers are killed in turn,
12 times until the script stops. The check is still `running`, and `status` has no warning about it. In the control the check has no
shards, its child process is killed twice, and it ends inconclusive.

**Cause.** The director and the shards run in the workers' own processes (`ShardHost`, worker/shards/host.py). `Scheduler.lose`
(coordinator/scheduler.py) counts a lost worker against its search, but never against its jobs or against the check that it was lent
to. So the check goes to the next worker, which borrows all the others. A broken kernel invariant on shards would do the same.
