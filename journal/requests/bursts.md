# What a burst waits for

## The problem

With 200 requests at once, release `c3cf6a9` had a p99 of 0.49 to 0.78 s on 32 cores and 1.6 to 2.1 s on four, and repeated 6 to 10% of its checks.
The 40 distinct solvable requests in it need about 1.5 CPU-seconds of search in all. I stamped the time at each hand-over in a private copy.

| Milliseconds for a search, quiet machine, three bursts, every worker searching | Median | Worst |
|---|---|---|
| The request is saved | 21 to 33 | 45 to 66 |
| It is given a worker | 13 to 24 | 39 to 78 |
| That worker has set it up | 18 to 24 | 49 to 122 |
| The winner is re-checked | 9 to 11 | 35 to 107 |
| The proof is saved, and the coordinator knows | 42 to 72 | 91 to 119 |

The search itself took a median of 18 to 31 ms. On an idle cluster the same five steps take about 5, 2, 6, 8 and 10 ms. The coordinator and the leader
each used 0.4 to 0.5 CPU-seconds, spread thinly: sending was the largest part, at a fifth to a third. Of the 17 CPU-seconds in slices,
about 15 went to the 20 hopeless requests.

Unless a table says otherwise, the designs below are in `benchmarks/alternatives/scheduling.py`, and the figures are of `load`.

## Turns

A first turn of 0.25 s dated from a slower search. Twenty hopeless requests held four workers for 1.25 s before a hard one had a second turn.
Turns now start at 0.08 s, and weights fall at 0.08 and 0.32 s too. [An earlier try](scheduling.md#young-searches) at such an age let a flood of unstarted
searches keep the top weight. Counting each search as 10 ms old already makes a flood old from the start.

| Four cores of a shared machine, four runs | p50, s | p99, s |
|---|---|---|
| Before | 0.32, 0.29, 0.29, 0.40 | 2.38, 2.70, 1.75, 2.12 |
| Slices end within a generation, and a re-check has its core to itself | 0.27, 0.41, 0.47, 0.30 | 3.14, 1.79, 1.85, 1.42 |
| **And short turns**, with the seeds below | 0.29, 0.19, 0.38, 0.32 | 0.69, 0.55, 0.79, 0.78 |

Short turns by the wall clock then failed on an overloaded machine, where a turn ended before the search had been set up. With four busy loops beside
eight workers on four cores, the last of 50 answers took 19 s before, and did not come within its 20 s after. Workers now report how much of a core they get,
and turns are measured in that: 13.6 s, and 4.1 CPU-seconds instead of 6.9 (one run each).

I also passed each answer on as a seed to the open searches of its fault model, and expected much of it. The p99 on four cores was 0.68 to 1.00 s
with it and 0.59 to 1.30 s without, and on 32 it was no better, six runs each. It was removed, and [came back later](new-searches.md#the-order).

## Which checks repeat

I expected small-group candidates shared by different searches, and late gossip. Both occur, but most repeats were **the winner itself**. An easy request has
one obvious answer, and each of its workers finds it in the same generation, before any news could travel. Each then proves it and offers it to the leader.
With shorter turns, new searches got more workers, and this got worse. So in a burst a search has one worker until that has reported a fruitless slice.

| Quiet machine, 32 workers, six runs | Checks repeated | p99, s |
|---|---|---|
| Several workers at once (`no-glance`) | 12.4 to 17.9% | 0.45 to 0.66 |
| **One worker first** | 3.6 to 5.3% | 0.38 to 0.69 |

Counting those 20 ms from the order did not work: in a burst, the order takes that long to reach the worker.

## Cores for the coordinator and the ledger

Workers run at a niceness of 10, which I had thought kept them out of the way. It does not: with a search on every core, each hand-over took about four times as long.

| Shared machine, 32 workers | Runs | p50, s | p99, s |
|---|---|---|---|
| Every worker searches (`no-spares`) | 6 | 0.22 to 0.37 | 0.45 to 0.92 |
| Niceness 19 | 4 | 0.19 to 0.36 | 0.40 to 0.57 |
| `SCHED_BATCH` | 4 | 0.24 to 0.37 | 0.49 to 0.68 |
| Long kernel slices, so that others preempt | 4 | 0.35 to 0.41 | 0.51 to 0.96 |
| `SCHED_IDLE` (`idle-class`) | 6 | 0.10 to 0.15 | 0.21 to 0.42 |
| 8 workers stay idle | 6 | 0.16 to 0.42 | 0.29 to 0.65 |
| **16 workers stay idle** | 6 | 0.13 to 0.23 | 0.24 to 0.39 |

The rows of four runs are from another sitting, in which the first row was 0.43 to 0.59 s. `SCHED_IDLE` is as good as idle workers, but beside any other program's load such a worker gets 0.3% of a core, and would miss its heartbeats. Idle workers need nothing from the
kernel. They are idle only while searches arrive at 16 a second and some are young, so a long queue of hard requests still has them all.

## Why a burst saves under 100,000 verdicts a minute

An easy request is answered after two or three checks, so the solvable requests make about 100 verdicts in all. The other 1,100 or so in a traced burst
came from the hopeless searches' optional checks, about 70 for each CPU-second. All 32 cores on hopeless requests would just reach the target, and those
are the cores that the waits need. The benchmark also stops counting at the last answer, when up to 0.2 s of verdicts are still in workers' batches, and that is
half of the burst. More optional checks or smaller batches would raise the figure and the waits together, so neither was done.

## Hundreds of workers

On 500 machines, short turns made the burst slower than the release's: a p99 of 2.2 to 2.4 s. The first hopeless searches grew to take every worker, lost them
to the next arrivals, and filled the coordinator with plans and polls. Now no search grows past four workers while others keep arriving, and a plan skips idle
workers. With 500 stand-ins and 70 searches arriving, the coordinator went from 67 to 73% of a core to 52 to 54%, and the slowest submit from 36 to 73 ms to 12 to 18.

## Against the release

`c3cf6a9` and `8771857`, alternately on a quiet machine, with seed 4471, which no tuning had used. The second is from before the change for hundreds of workers.
The release was faster that day than in its own figures.

| | Release, p50 | p99 | Now, p50 | p99 |
|---|---|---|---|---|
| `idle`, ms | 56, 52, 52 | 118, 77, 68 | 62, 60, 67 | 83, 98, 97 |
| `load`, s | 0.35, 0.24, 0.26 | 0.47, 0.38, 0.46 | 0.18, 0.15, 0.17 | 0.30, 0.28, 0.30 |
| `faults`, s | 0.81, 0.67, 0.86 | 1.02, 0.87, 0.99 | 0.55, 0.54, 0.50 | 0.72, 0.68, 0.68 |
| `pauses`, s | 1.04, 0.68, 0.71 | 1.27, 0.96, 1.01 | 0.70, 0.72, 0.61 | 0.83, 0.88, 0.75 |
| `load` on 4 cores, s | 0.38, 0.38, 0.29 | 2.02, 1.65, 1.30 | 0.53, 0.54, 0.54 | 1.07, 1.84, 1.28 |
| `crowded` on 4 cores, s | 0.23, 0.31, 0.26 | 0.46, 0.99, 0.69 | 0.05, 0.08, 0.10 | 0.69, 1.92, 0.28 |

Repeats in `load` went from 8.4, 9.3 and 8.6% to 3.3, 5.4 and 3.2%, and its verdicts from 51,000 to 53,000 a minute to 45,000 to 54,000.
No p99 was halved. The medians of `idle` and of the burst on four cores are worse, the second in part because of [the client's quicker failover](scheduling.md#a-quarter-of-a-second-to-take-over).

The same again for `e2b1bc9`, with seed 6029. The host's other tenants took much time from the first pair.

| | Release, p50 | p99 | Now, p50 | p99 |
|---|---|---|---|---|
| `idle`, ms | 68, 63, 58 | 97, 88, 67 | 59, 50, 53 | 76, 94, 86 |
| `load`, s | 0.30, 0.41, 0.28 | 0.52, 0.71, 0.43 | 0.24, 0.19, 0.20 | 0.64, 0.32, 0.37 |
| `faults`, s | 0.86, 0.93, 0.82 | 1.11, 1.12, 1.00 | 0.75, 0.58, 0.50 | 0.97, 0.73, 0.64 |
| `pauses`, s | 0.84, 0.79, 0.92 | 1.06, 1.16, 1.14 | 1.09, 0.61, 0.84 | 1.26, 0.84, 1.03 |
| `load` on 4 cores, s | 0.50, 0.56, 0.99 | 1.41, 1.74, 2.52 | 0.64, 0.57, 1.11 | 2.45, 1.18, 1.54 |
| `crowded` on 4 cores, s | 0.32, 0.05, 0.09 | 0.59, 1.27, 0.39 | 0.09, 0.19, 0.08 | 0.47, 0.56, 0.73 |

Repeats in `load` were 8.0 to 8.2% against 2.3 to 3.5%. This time the idle median was better, so over both it has not moved. The threefold gain that short turns
first showed on four cores did not hold: over the six pairs the middle p99 went from 1.7 to 1.4 s.
