# Handing out whole groups as tasks

## The problem

The coordinator steered every origin of a request on a network through polls. It ordered the pricing, each search and each proof separately, and held every find and every
front with their texts. That suits one hard search on many workers, but a fleet is thousands of short ones. A group cost the coordinator 32 to 42 ms, so 2,000 workers were hardly
quicker than 500. On 504 real workers, each origin had about three proofs, three of four of which were stopped in the middle of their writes. That flooded the ledger, and 4,000 groups
never finished. A lone request waited for a clock of 5.25 s whatever its search did.

## The design

A task is some origins of one request. Its worker reads the ledger once, prices, searches until the search ends by itself, proves the last plan of each origin in one child process, and
writes once. The coordinator holds no plan and no front: only each problem's effort, and the costs of its best plan. [The manual](../../docs/internals/cluster.md#on-a-network) has the rules.

| Choice | Other options | Why |
|---|---|---|
| Tasks serve every request on a network. A search that needs more gets further turns, on more workers, each from the best plan in the ledger | Keep steering by polls for hard searches and `--time` | That keeps two mechanisms, and the whole of `PlanSearch`. With one, its base class could be folded into the search of sizes. The price is that workers share their best plans every 3 s, and not every 0.1 s |
| A task is cut when a worker is free, with an even share of what the line has left | Always a whole group; always one origin | A lone request needs its origins side by side, and so do 400 groups on 500 workers. Under a backlog the same rule gives whole groups |
| A task is a job | A third kind of order | Retries, giving up, doubling a stalled copy, adoption after a takeover and `status` all came with it |
| The coordinator writes the effort and closes the request | The task's write does both | Several workers can share a request, and an added effort would count twice if a write were repeated. The report that closes requests is batched, and is sent anyway |
| The live run stays a stored job, for any worker | The task's worker runs it | Only the ledger can fix the plans, and the last task to end does not know that it is the last. It costs one more order and one more poll |
| Preparing stays ahead of the request, on workers for a batch | Inside the task | The problems' ids are what keeps a shared origin from being searched twice, so they must be known before tasks are cut |
| A task is never interrupted, and owed work starts beside it | Take the worker away | A bystander every few seconds would throw away half a task on each of its workers |

## Wrong guesses

- **A worker should hold its next task.** It was built (`benchmarks/alternatives/queued_tasks.patch`). In a fleet of 60 groups on 5 workers, the last tasks then waited 14 to 16 s behind
  long ones, while other workers were idle. The gap that it hides is a read of 10 ms and a write of 40 ms, or more when vetting is behind. So the next task is now handed out when the write begins.
- **A whole group is short enough.** One took 18 s and was the fleet's tail. A task now begins no further origin after 4 CPU-seconds.
- **Spare seeds can count against an engineer's share.** The same engineer's next request then waited for them. They no longer count.
- **A write that waits for a second means that the worker is cut off.** When vetting is behind, every write waits, and each task would be done twice. The worker now reads from the
  ledger meanwhile, and counts as cut off only if that fails too.
- **Doubling a late job is cheap.** With 4,000 groups on a slow ledger, 6,322 copies of tasks were begun and stopped. A batch's jobs are now doubled only after 10 s, and that fell to 287.
  In that run 693 live runs were also repeated, because the coordinator read of their ends over 10 s late. A job that its worker calls done is no longer doubled.
- **A worker that has only other jobs is free for a task.** On two workers under faults, tasks then took a worker outside the shares, and kept another for seconds after holding it for an instant.
  Searches of sizes got 0.003 CPU-seconds a second, and a fault test failed. In the simulator an engineer with networks got six times the share of one with sizes. Tasks now count against the share until they end.
- **Every proof that fits on one worker is worth waiting for.** In a fleet of 400, 21 unchecked finds took 443 s of proofs, and the fleet had not ended after 170 s. A batch now gives each 3 to 12 CPU-seconds.
- **Turns of 3 s suit a batch too.** A search that moves begins its wait for a gain anew, so every origin of two groups with vendor faults ran to its limit, for 380 s a group. A batch's turns are now longer, and the limit follows what an origin is worth.
- **Many seeds make up for a long search.** On `ring-15`, for which 0.7.0 reached 514, ten searches of 2.3 CPU-seconds gave 533 to 585. Three rounds of four, each from the best so far, gave
  513 to 543 in 24 s. One search of 20 s gave 496 to 522. Thirty groups of 400 have that design, so a shared origin now gets more patience, and a search that is cut short goes on where it stopped.

## Measurements

The machine's load was 60 to 170 on 32 cores, so the CPU times mean more than the seconds. Each row is one run.

| `benchmarks.scheduler.replayed_fleet`, 500 workers | Seconds | Load | CPU-seconds of the coordinator | Of the leader | Of vetting |
|---|--:|--:|--:|--:|--:|
| 400 groups | 11.6 | 87 | 4 | 5 | 17 |
| 400 groups | 16.9 | 120 | 4 | 4 | 17 |
| The same, with the leader, the coordinator and 50 workers killed after 4 s | 15.8 | 130 | 3 | | |
| 4,000 groups | 160 | 130 to 160 | 43 | 42 | 139 |

So a group costs the coordinator 10 to 11 ms, against 32 to 42 before. That includes the polls of waiting workers and the overview for `status`, which go by the seconds and not by the groups.
Cutting, reviewing and ending tasks is about a tenth of its profile, or 1 ms a group. A group takes 1.7 tasks and 1.2 writes of plans when there are 4,000, and 2.6 and 2.1 when there are 400.

On a real worker, 86% of the time was the search and 3% the proofs, with the search as it was before the library of shapes. With the library half trained, 150 groups of `benchmarks.network_fleet`
cost 1.015 times as much as in 0.7.0. The common designs were level, and 13 one-offs were over 5% dearer.

## What stands in the way

| Target | Limit |
|---|---|
| 4,000 groups in 60 s | The leader's 10 ms a group are 42 s of one core. While it is saturated, the batch's parts and the coordinator's pages of changes each wait for a round trip of about a second, one after the other |
| 400 groups in 6 s | The command takes 1 s to start, preparing 1 to 2 s, and a live run 1 s. The real search of a common design takes 14 to 20 s on one worker, and more workers do not shorten it |
| 8,600 lines in `coordinator/` and `catalog/` | They have 12,700. Tasks took as many lines as the steering that they replaced, since the rules for large proofs, lost plans, `--time` and giving up all remain, and batches were added |
| A burst's p99 of 3.5 s, and a tight request's of 1.5 s | Not worked on. On 5 workers a burst made 55 live runs for its 50 problems and stopped none, so there is nothing to gain from holding runs back on a crowded cluster. Six tight requests stopped four runs, which had taken 1.3 s in all |

