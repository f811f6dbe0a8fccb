# Which new search goes first

## The problem

On four cores, [the burst](bursts.md#against-the-release) had a median worse than 0.2.0's, and a p99 little better. I suspected the client alone.
A trace of each search showed a larger fault. The 40 solvable searches needed 0.35 CPU-seconds in all, most of them under 10 ms, yet some had no worker
until the burst was nearly over. Twenty hopeless ones each kept a worker for a first turn of 80 ms. The next was then drawn by engineers' shares,
under which an unstarted search, one that 40 engineers waited for, and one that had failed for 60 ms all weighed the same.

Unless a table says otherwise, the figures are medians of `load` over alternating runs on part of a busy machine. They compare only within a table.
The named designs are in `benchmarks/alternatives/scheduling.py`.

## The client

The first reply had a wait of 0.2 s and 0.05 s of grace, so a slow burst was submitted to both coordinators, and became slower.

| Four workers on two cores, four runs | p50, s | p99, s |
|---|---|---|
| 0.2.0 | 0.47 | 2.34 |
| That client (`hasty-client`) | 0.93 | 1.88 |
| A wait of 0.08 s, and 0.2 s of grace for every call | 0.52 | 1.49 |

| First wait and grace, s; nine runs | `load` on two cores: p50, p99 | `faults` on four: p50, p99 |
|---|---|---|
| 0.1 and 0.2 | 0.46, 1.23 | 0.62, 1.05 |
| 0.07 and 0.18 | 0.69, 1.93 | 0.59, 1.06 |
| 0.05 and 0.15 | 0.56, 1.48 | 0.52, 0.97 |

I took the first row. On 32 quiet cores it then made `faults` slower by just the 0.05 s that failover began later: a p99 of 0.73 s against 0.68, in ten runs each.
So the product has **0.05 and 0.2**. That was no worse than 0.1 and 0.2 in `load`, on four cores or two: the grace matters, and the wait does not. On 32 cores of a busy host,
the medians of three runs of `faults` were 1.64, 1.08 and 0.92 s against 1.96, 1.14 and 0.97 before, and of `pauses` 1.27, 1.09 and 1.26 against 2.19, 1.10 and 1.10.

A submit without a wait, which is what the command line sends, now has the same grace. It had 3 s.

A shorter first wait means a second call, and a read of the ledger, for most requests. I tried putting off that read for a request that the coordinator knew
to be open. It gained 5% in 14 runs, which is noise, and could have returned an answer from just before a withdrawal. It was not kept.

## The order

| Four cores, eight runs, with seeds passed on | p50, s | p99, s |
|---|---|---|
| First turns of 80 ms (`first-turns`) | 0.22 | 0.59 |
| Least use for each share first, after a glance of 20 ms | 0.19 | 0.46 |
| **The same, with the glance in CPU time** | 0.20 | 0.47 |
| A glance of 10 ms | 0.18 | 0.46 |

On two cores, CPU time gave a median of 0.43 s against 0.59, since a worker that waited for its core had called its search fruitless too soon.
Merely cutting the turn to 30 ms was worse than the first row, with p99s up to 1.26 s: an engineer with three searches then counted as old.

Passing answers on as seeds had been [tried and dropped](bursts.md#turns). Then a search that came back on another worker got its seeds only after 0.1 s, since
workers were ranked by how many had ever had the search. They are now ranked by how many have it. Without seeds (`no-seeds`) the p99 was 0.54 s against 0.52 on four cores in 15 runs, which is noise,
and 1.74 against 1.70 on two in 11, with means of 1.92 and 1.71. On 32 it was the same. That is weak; they stay since a seeded search mostly ends in 3 to 9 ms, where others took up to 80.

## The truce

With 20 workers on six cores, a fifth of the repeated checks were winners. A proof queued for over 0.1 s, its search was handed out again, and others found the same.
With 0.3 s instead of 0.1 (`short-truce`), repeats there went from 6.8 to 4.6% and the p99 from 1.02 to 0.82 s, in eight runs. With a worker a core it changed nothing.
It is 0.25 s, which is when a worker with an unsaved proof stops being counted. The other repeats are simple protocols that hopeless searches of one fault model
reach within 0.2 s of each other, before a key can travel.

## On four cores

| Quiet machine, ten runs: median and range | p50, s | p99, s |
|---|---|---|
| 0.2.0 | 0.34 (0.29 to 0.53) | 1.94 (1.44 to 2.32) |
| Before (`214837d`) | 0.49 (0.27 to 0.69) | 0.99 (0.79 to 1.67) |
| **After** (`b82fc95`, whose searches are also set up faster) | 0.36 (0.26 to 0.45) | 0.65 (0.53 to 0.82) |

`crowded` did not move: a median p99 of 0.53 s against 0.47 in nine runs on a busy machine, and 1.76 against 0.88 in three on the quiet one. In its slow requests,
a worker took up to 1.4 s to act on its orders. Each worker there also hosts a shard, which is the likely cause. One such trace showed a winner being dropped: the orders of a slow worker
had changed twice before it said what it held. The search that was sent now counts as held.

## What did not help

| Four cores, eight runs | p99, s |
|---|---|
| The product | 0.44 |
| `SCHED_IDLE` (`idle-class`) | 0.53 |
| Yielding the core after each generation | 0.44 |
| Not saving a finished search's verdicts at once | 0.45 |

**On 32 cores none of this matters.** There the burst waits for the coordinator's and the leader's loops, whose profiles are flat: sending is the largest part, at a sixth to a fifth.

| Quiet machine, 32 workers, two sittings of 21 and 13 runs | p99, s | Thousands of verdicts a minute | Checks repeated |
|---|---|---|---|
| Before (`214837d`) | 0.28, 0.27 | 54, 54 | 4.2, 3.6% |
| **After** | 0.29, 0.27 | 57, 57 | 3.4, 4.3% |
| Ten workers search instead of 16 (`more-spares`) | 0.26, 0.25 | 53, 54 | 3.9, 3.9% |

Ten would leave two thirds of a cluster of 32 separate machines idle, for 8%. In a noisier sitting, all 32 searching saved 59,000 a minute against 52,000, at a p99 of 0.55 s against 0.41.
So the burst's count of verdicts cannot reach 100,000 by using more workers.
