# The coordinator under 4,000 requests and 500 workers

## The problem

On 504 real workers, a request cost the coordinator's one loop 14 ms at cc80bdd0, and workers idled for it 23% of the time. It grew to 1,071 MiB. Reasoning puts the least at about 5 ms on those machines.

`python -m benchmarks.scheduler.full_size` runs the same job on one machine, with stand-in workers. It makes 0.9 to 1.25 saves a request, where the real workers made 0.96.

That machine had a load of 30 to 85 on 32 cores throughout, and the ledger changed between the runs. CPU times there differ by a factor of two from run to run. So each change's gain is given as a share of the coordinator's own profile, or as a count, and most rest on one run.

## Changes

No function had over a fifth of the profile. The largest share was the polls: reading, answering and hearing them.

| Change | Before | After |
|---|---|---|
| A poll that its worker has replaced gets no reply. Idle workers and those of batches are held for up to 2 s. A worker is not woken only to drop a job that it has finished | Writing to sockets 18% | 7 to 12%, and 9 polls a request |
| No searches of young objects for garbage while it is busy | 7% | 0 |
| [Sent pages are freed](../bugs/coordinator-keeps-sent-pages.md) | The standby at 508 MiB | 180 to 250 MiB |
| Batches' clients are sent to the standby, and a reader that has caught up waits up to 0.5 s | HTTP 5% | 1% |
| The standby takes the latest overview and not a fresh one. An overview walks searches, not requests | 6% | 6%, so no gain at 4,000 requests. It no longer walks 49,000 |
| Lines take turns from a heap, and a stake remembers whether its plan will do | `place_tasks` 10%, reviews 13% | 11% and 14% of a smaller whole |
| A poll of a worker with only routine jobs is not planned for | `heard` 6.5% | 7.7% of a smaller whole |
| All of them, on one machine | 13.4 ms a request | 5.8 to 8.2 |
| All of them, on 504 real workers, at 12612723 | 14 ms, 1,071 MiB, and workers idle for it 23% of the time | 8.9 ms, 398 MiB and 7% |

| For a burst of 49,000 requests without networks | Before | After |
|---|---|---|
| [Requests filed by kind, and one command for each part](../bugs/burst-deposes-the-coordinator.md), with the parts in the batches' lane. On 504 real workers | Saved in 60 s | 15.8 s |
| A size's lead is found once in a review | 20% of the profile | Under 2% |
| A long plan is followed by a rest that news cannot cut short. With syncs of 33 ms, at a load of 50 to 60 | Saved in 41 and 78 s, with a takeover each time | 30 s, with none |

## What was not built

| Option | Why not |
|---|---|
| Tasks queued ahead at workers | Once the loop was not saturated, a single request's first task began within 0.4 s, and real workers idled for the replicas four times as long as for the coordinator. A queued task is also cut before it is known what others have found. |
| A process of its own for HTTP | The standby is such a process already. |
| No poll after new orders | It would save about 1.5 polls of 9, but leave the worker out of reach for a moment. |
| One pricing for all requests of a design | A request's pricing is its own, and a later one may find a cheaper plan. |

## Wrong guesses

- With the young searches gone, I lowered the limit for a full search of garbage. That limit fell as requests ended, while the process kept its memory. So a full search ran near the end of a study, held the interpreter's lock and cost the lead. That fits one takeover with stand-ins and one on real machines. The limit now never falls.
- I took the standby's memory for TLS buffers. Measured alone, one end of a connection takes 45 KB.
- Closed requests left before the new ones of their page had joined. A request that took another's place thus lost that one's finds, which a test of fleets showed.
- The pause after a long plan had never held: any poll with news brought the next plan forward.

## What stands in the way

The profile is flat. About 40% is polls, which are two for each job, and a third is planning. Halving either takes fewer jobs for each request, or another language. Once the replicas had become quicker too, the study took 41 s on 504 real workers against a limit of 17, at ab7e4494. The coordinator is then the first to saturate again, at 8.9 ms a request, and workers idle for it 39% of the time. With workers to spare it cuts smaller tasks, 10,023 where there were 5,620. Cutting fewer for batches while its loop is busy is the next thing to try, and tasks queued ahead would now be worth measuring.
