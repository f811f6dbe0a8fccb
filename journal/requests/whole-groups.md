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

## Measurements

