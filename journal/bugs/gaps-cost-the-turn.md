# A worker for a moment costs an engineer the turn

Status: fixed

Rank 3. Found by the testing of the fixes for the sharing of workers. It takes no fault, and commit 2488c30d gives the same figures.

**How it showed.** On one worker, an engineer asks for one `--time 0.5` search after another. A second sends three default requests on networks of 12 unlike origins. After 120 s the first has had 106 CPU-seconds and the second 4.9, and two of the three are still `queued`.
If the first keeps four searches open instead, the second gets 38 CPU-seconds and two answers. On two workers with two searches open, the split is 99 to 12.

**Promise.** An engineer's share falls only once their searches have had CPU time, and a turn comes after 10 s without a worker (docs/internals/cluster.md).

**Cause.** `Shares._charge` sets `waited` to 0 whenever the engineer gets a worker. That happens for some milliseconds between the other's requests, so the turn of [many-origins-get-no-worker](many-origins-get-no-worker.md) never comes.

**Script.** `journal/bugs/scripts/fleet3/gaps_cost_the_turn.py` at 3b2959cd.

**Fix.** Time with a worker is taken off the time waited, and no longer wipes it out.

**Test.** `test_a_moment_with_a_worker_costs_no_turn`.
