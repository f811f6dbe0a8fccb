# An incremental scheduler

## The problem

The scheduler made each plan from nothing. It reviewed every search that had a worker and 128 others, listed every job, sorted every worker and divided all of them
again. That was easy to trust, and fine for 50 searches. With 2,000 workers a plan took 28 ms at 50 searches and 280 ms at 3,000. Plans were held to a fifth of the
time, and only a plan handed out jobs, one a worker. So a backlog made every worker wait longer between jobs. A fleet on networks makes thousands of searches.

All figures here are from a shared machine of 32 cores, at a load of 30 to 90. They compare designs, and say little about a quiet machine.

## Options

| Option | Why, or why not |
|---|---|
| Keep the last plan's queue, and hand out its next job when one ends | It ends the idling, but a plan still stops the loop for longer than the lead allows. Not built. |
| Plan on a thread or in another process | A thread holds the interpreter's lock. A process would need every poll, and would still be as slow. Not built. |
| Mark what an event changes, and keep the rest in priority queues | Chosen. The old scheduler is in release 0.5.0. |

The rules stayed, and so did their tests. Jobs stand in lanes that last. Ready workers are filed by their load, of which there are only a few kinds, so the best worker
for a job is found without a scan. Shares keep the search that should get the next worker and the one that should lose the next, and move one while the first costs less.
A search is reviewed on news, and by a timer only while its clock runs.

Threshold and network searches now have one base, one register and one set of phases. Their candidates and stopping rules stay apart, since one is about resizing and the
other about three costs. I had hoped to end with less source. The package grew from 4,200 lines to about 5,500, because each index needs its upkeep. A seeded test takes
one step a stage under faults, and counts the indexes again after every event. It found that workers with news were visited by name, so that a late name could starve.

## The wait between two jobs

9,900 requests over 60 problems, on four workers, one run each:

| | Median job | Wait for the next | All answered |
|---|---|---|---|
| 0.5.0 | 39 ms | 341 ms | 59 s |
| Incremental, beside that run | 28 ms | 89 ms | 28 s |
| With the three changes below, at a lower load | 21 ms | 24 ms | 20 s |

An order needs five turns of the event loop to leave, and a scheduler that was behind took a slice in each. It now pauses after a plan, reviews news once in a plan and
not twice, and makes its overview less often when there are many requests. These were not measured apart.

## Two thousand workers

`python -m benchmarks.scheduler.stand_ins`, with 2,000 stand-ins and 5,000 searches. I expected the plans to be what was left to tune, but they were under a third of the time.

| Each on top of the last | p99 turn | Longest | What happened |
|---|---|---|---|
| Plans in slices, with Python's default schedule for finding cycles | 316 ms | 489 ms | A full collection took 0.3 to 0.5 s, and the lead was lost. The product's own schedule makes those rarer, but no shorter |
| Young objects collected every 25 ms, and the rest only when memory has grown | 69 to 84 ms | 103 ms | Polls filled the core. A write to the ledger takes several turns |
| Polls held for 0.8 s, with jitter | 80 to 130 ms | 207 ms | The lead was lost in both runs |
| At most 24 polls answered in a turn, and no jitter | 23 to 33 ms | 41 ms | The lead held. 229 MiB, and 75 to 86% of a core |

A worker polls again only when it is answered, so bounding the answers bounds the polls too. The two middle rows ran under a profiler.

In the last run, 99% of the workers had the standby's orders 3.7 s after a kill, and its longest turn was 92 ms. At a load of 94, under the profiler, that took 26 s. The aims were 20 ms and 2 s.
About half of the time goes to TLS, frames and tasks for each poll. Workers go on searching during a takeover. They used to be given whichever search was loaded first,
and now get no orders for up to 2 s while their own is being loaded.

## Effort on networks

Searches used to take turns by who had had least, and a search's clock ran on from its first worker. Under a backlog each would have been moved every second or two,
losing all but its best plan, and every request would have ended near the end of the whole fleet. Default searches on networks now stand in line.

I first meant to stop them by one rule on a crowded cluster and another on an empty one. One rule does both: the time runs from the request's arrival, and each origin
is also owed CPU time. A lone request ends by the clock. One that has waited gets what it is owed. 400 groups in 15 minutes on 32 cores leave 72 CPU-seconds a group,
of which the search usually gets 48 or less. These figures come from that sum, and were not tuned on prices. In 16 drawn groups on four workers, the search took a median of 28 CPU-seconds a group
and at most 51, proofs 4.8 s and the live run about 1 s. Workers had work 99% of the time.

With 6 s of search from 12 nodes up, `benchmarks.network_fleet` answered 100 groups on 8 workers in 316 s, with at most 576 MiB for a worker and its children. But on 32 idle cores,
lone requests of 15 and 16 nodes took 9.6 to 11.7 s with the cluster's start, while `triangle-9` ended after 5.3 s, and up to 4.7% dear. In two runs on the loaded machine, 2 to 3 s passed
before the request was saved, the last finds and proofs took 0.5 s, and the live run 1.7 s. With a search of 4.25 s from 9 nodes up, those requests took 6.4 to 8.6 s in two quiet runs, and `ring-15` was 11 and 19% dear.
In a third run, on a contended host, they took 8.6 to 13.8 s and `ring-15` was 193% dear. Preparing a request has since become quicker, so the search now lasts 5.25 s.

An origin with no plan used to be given up after 20 CPU-seconds in a backlog, and after 768 alone on 32 workers. It now gets up to 240 in either case, behind the searches that have had less.

Pricing waits for a search's turn, or 500 requests would start with 3,000 jobs against an empty atlas. The processes that work out a network's bounds took calls in
the order of arrival, at 0.5 s each, so one engineer's 500 would have held up another's for a minute. Engineers now take turns there too.

## A burst of 200 threshold requests

It is no faster that I could measure. On four workers, alternately, the p99 was 26, 48, 17 and 38 s for 0.5.0, and 21, 25, 25 and 40 s now. The dearest answer was 7.5 to 22.5% over its
record, and now 10 to 12.5%. In the last pair both ran nearly the same jobs: about 90 s of live runs, 26 s of proofs and 28 s of resizing. That alone is 4.5 s on 32 workers
at that day's speed, before any search. A p99 of 2.5 s needs cheaper live runs, and no order of jobs gives it.

## On idle cores

All rows are single runs of `stand_ins` on 32 idle cores, with 2,000 workers and 5,000 searches. Memory stayed under 350 MiB.

| Each on top of the last | Longest turn as requests arrive | When steady | In a takeover | Takeover |
|---|---|---|---|---|
| As above | 28 ms | 20 ms | 45 ms | 4.5 s |
| 1,000 polls a second, at most 96 taken in a turn, and no automatic search for cycles | 29 | 21 | 47 | 4.9 |
| Pages of changes four times as large (dropped) | 28 | 20 | 61 | 5.6 |
| With those, 12 answers in a turn | 21 | 14 | 37 | 9.3 |
| Small pages again, four slices for news, 300 moves a second, and the takeover's order below | 26 | 18 | 23 | 5.3 |
| **24 answers in a turn again** | 26 | 12 | 22 | 2.7 |

The turns of 45 ms and more were a search for cycles. A new coordinator knew of no workers yet, so it took itself for idle, and let young objects pile up.

I had blamed the takeover on round trips to the ledger, but larger pages gained nothing. Workers waited for the review of their own search, which stood in line among 5,000, and after 2 s they were given whichever was ready.
A new coordinator now reads what is open before it takes polls, and reviews a worker's search when that worker arrives. A worker whose poll is already there sends no second one.

Twelve answers in a turn shorten the turns, but they also halve what a starved coordinator can answer. At a load of 160 on 32 cores, 500 stand-ins dropped out of such a run, most likely because one lost its lease. So it is 24 again.

A takeover at this size costs the coordinator about 2.2 CPU-seconds in a flat profile. Under two seconds would probably need a standby that keeps the searches loaded, which was not built. Workers go on searching meanwhile.

## Shorter turns, and less waste in a takeover

Samples of the long turns showed no single cause: 10 ms of planning, 6 to 15 ms of collecting garbage, and 8 to 12 ms of polls. So slices, polls and answers in a turn were all halved, and young objects are searched every 4 ms.
Unlike the earlier try with 12 answers, this keeps the answers' share of a turn.

In a takeover, polls were held by the number of workers adopted so far, so the first ones polled ten times a second ahead of the rest. They are now held by the size of the cluster.
Meanwhile no garbage is collected, the ledger lists the next page while one is read, and plans follow each other with only a short pause.

One run each on a busy machine, with a sampling profiler, gave a longest turn of 40 ms before and 21 ms after, and takeovers of 4.6 and 2.6 s. The machine's load differed between the two.
The shorter pause came afterwards. No change was measured by itself.

With 9,900 requests on 60 problems and four workers, a worker still waits 74 to 134 ms between jobs of about 15 ms. Reviews take 82% of the coordinator's time there, since `assess` goes through all 165 requests
of a problem each time. Assessing requests with alike budgets together has not been tried.
