# A fleet on one machine

## The problem

400 groups with many liars took 111 to 118 s on 32 cores, against a target of 45. Their searches held the workers for 2,560 to 3,000 s, although the same searches took 656 CPU seconds
one after another on the machine where they were developed.

## Where the fourfold gap was

Each turn's CPU time, steps and price were logged, on both machines. The development machine has AVX-512, and the benchmark machine only AVX2.

| CPU seconds of search, for seed 0 | | What was added |
|---|--:|---|
| One after another, with AVX-512 | 656 | |
| In a cluster, with AVX-512 | 870 | 108 for the common designs' four seeds and longer patience. The rest is a busy machine |
| In a cluster, with AVX2, first turns and common designs | 1,817 | **A step took 6.7 ms in place of 2.8** |
| The same, with later turns | 2,377 | 560 for twelve origins with a vendor's fault and a limit on delay |

The rest is wall time, since live runs share the searches' cores. A search still holds its worker for about 1.6 times its CPU time, and that wastes nothing.

**The annealers used vectors of 512 bits.** For AVX2 the compiler keeps such a vector in memory, writes it in quarters and reads it in halves, and each read then waits for the writes to retire.
The walk's own source had a comment that said so. Timing a plan was slow for two more reasons: copies of 64 bytes, and a conditional load that only AVX-512 can vectorize.

**Slow steps then caused the later turns.** Those twelve origins need 800 to 1,200 steps for a first plan, and their first turn ended after 6.7 CPU seconds, just short of that.
Sixteen workers then began each afresh for 3 s, which was too short as well. With the faster steps none of those turns is cut.

It was not threads of BLAS (workers have one), loading the library, duplicates, or neighbouring cores: 1, 16 and 32 copies of a search took 11.0, 10.9 and 11.0 s each.

## Each change by itself

| Change | Before | After | Measured on |
|---|--:|--:|---|
| Vectors of 256 bits for wirings, built for AVX2 | 157 s | 77 s | 23 groups' searches, at prices of 0.974 and 0.975 times 0.7.0's |
| The same, built for AVX-512 | 73 s | 69 s | |
| The same for committees | 76 s with AVX2, 14 s with AVX-512 | 18 s | 12 searches under dense faults. So AVX-512 loses a quarter there |
| Timing without copies or conditional loads | 8.9% | 3.4% | Its share of four searches with AVX2, by `perf`. They took the same steps |
| A stopping rule that follows the likely gain | 442 s | 396 s | Seed 1, at the same mean price. See below |
| A proof prices its plan once, and a sibling origin's plan is read once | | 16% of proving and about 3% of searching | Their shares of a profile |
| Within a batch, the largest groups go first, by the sum of their lower bounds | | | Not timed by itself. Of the 200 one-offs, that order puts seven of the eight longest in the first 20 |
| A batch gets no spare seeds, and a further seed reads the ledger before it proves | | | Only tested. One machine has no idle workers |

## The stopping rule

A search used to end after a least number of steps, and a wait after its last gain. Half as many steps saved only 27% of them, and doubled the groups that are over 5% dearer than in 0.7.0.

So I recorded the one-offs' searches for 3.5 times as long, and fitted the gain for each step of the next runs, by Poisson regression on twelve features. The gain falls as 1/age. It rises with the price's
distance from the lower bound and from the best shape's forecast, and with the share of failed repairs. It halves with each run that the best line has had in vain. The time since the last gain,
which the old rule went by, adds nothing to those. Nor does a cheap line with flaws, so that special case is gone.

| Rule, replayed | CPU seconds | Price over 0.7.0's | Groups of 200 over 5% dearer |
|---|--:|--:|--:|
| Old, 80 steps | 447 | 0.989 | 19 |
| Old, 110 steps, as it was | 529 | 0.983 | 12 |
| Old, 160 steps | 661 | 0.979 | 6 |
| Old, 250 steps | 858 | 0.975 | 4 |
| New, without the forecast | 462 | 0.989 | 14 |
| New, without the distance from the bound | 557 | 0.985 | 8 |
| New | 498 | 0.982 | 5 |

It was fitted on seed 0. On seed 1 and on the fleet with few liars, it saves 10% and 8% at the old rule's price, and 17% and 16% at the price of 160 steps.
One opening repair for an origin that has siblings' plans, or shorter runs, gave no better price for the steps than a lower least number did.

## The tail on 504 workers

There, 90% of 400 groups were answered by 11 s and the last at 32 s. That group had 16 nodes and a vendor's fault beside a crash, and took 507 tasks and 1,900 CPU seconds.
With over 1,000 placements the search's own check of 2 s runs out, so the plan goes to a proof of its own, which takes about 5 s. Meanwhile the origin counted as having no plan, and got every idle worker.
Each found another such plan, whose proof displaced the last. With 4,000 groups, such a group's origins also went one after another, since each task gave back all but its first.

| Change | Why |
|---|---|
| A batch gives the proof of an origin's first plan 10 CPU seconds before it searches again | A single request still gets the idle workers, since its engineer gains by the best of many |
| A batch's search hands over its last plan when its turn ends, and gets no second turn | A cut turn lost the plan that it had yet to write out, and a common design's further turn of 3 s gained nothing |
| A group whose task gave origins back is then cut as finely as that task managed | Its origins run side by side |

On nine workers such a group then took 15 tasks. This has not been timed on many machines. Its worst case is a turn of 7 s, a proof of 12 s and a live run.

## A lone request

It waits for the slowest of its spare seeds, which is often one that began badly. These are single searches with eight seeds for each origin, on the twelve examples.

| The spare seeds' limit | The slowest seed, with its check | Prices |
|---|---|---|
| 1.5 CPU seconds | 0.1 to 2.8 s | `mesh-12` at its least delay 973, `hard-ring-16` 462 |
| 3 CPU seconds | 0.1 to 3.6 s | 734 and 458. The other ten are within 0.2% |

The limit is 2.5 s. Most searches end sooner by themselves, and a quarter of the price is worth more than a second.

## Wrong guesses

- I expected the gap to be in the cluster, and four fifths of it were in the processor.
- `-mprefer-vector-width=256` was meant to mend the copies. It changed nothing with AVX2, and made timing four times slower with AVX-512. `restrict` and `ivdep` were both lost on inlining, so the loop is now written in vectors.
- Building the whole annealer with BMI2 and AVX2 gave 2%, and would need a second copy of it.
- I first ordered groups by the work that they had left. A task gives back its last origins after 4 CPU seconds, so the hardest origins of the hardest groups went to the back, and were a tail of 11 s.
- A live run pinned to one core is only 9% cheaper, so sharing cores with searches is not what makes them expensive.
- `ring-15` needs 2,000 to 3,000 steps to leave its shapes' price of 572. More warmth, fresh starts, variants or shapes, and longer runs, gave 535 to 547 at 2,000 steps against 542, and nothing on 20 drawn networks.

## What stands in the way

These are single runs on 32 cores with AVX2, at 1505de69. That is before the stopping rule and the changes to the order and the tail.

| | Many liars | Few liars |
|---|--:|--:|
| It took | **73.7 s** | **38.9 s** |
| Price over 0.7.0's; groups over 5% dearer | 0.997; 4 | 0.996; 4 |
| Searching, in CPU seconds. About 70% is native | 980 | 420 |
| Live runs | 550 | Not profiled |
| Proving | 170 | |
| Preparing and pricing | 100 | |
| The workers' own processes otherwise | 75 | |
| Replicas, coordinators and the command | 95 | 60 |
| Idle: 2 s of start, 1.4 s of end, and the tail | 380 | |
| The target allows | 1,440 | 640 |

With all the changes, at 43e294fa, the fleet with few liars took 39.7 s while the host took 7% of the cores, and its search 345 CPU seconds. The other took 127 s while the host took 38%, which says nothing of its speed.
Its searches had 14% fewer steps. Prices were 0.999 and 0.996, with 2 and 5 groups over 5% dearer. Lone requests for the examples took 1.7 to 7.5 s with the cluster's start, and all but `ring-15` were within 5%.

All but the search takes about 1,000 CPU seconds, or 31 s. So a target of 45 s leaves the search 350, once the start and the end are paid for. On the development machine, one repair for each origin of the one-offs takes 213
before any check, and leaves 55 of those 200 groups over 5% dearer. With 500 it is five, which is about the limit. With few liars the search alone takes two thirds of what the target allows, and the 400 live runs take most of the rest.

The profiles are flat. The annealer's largest function has a fifth of a search, and no function of a live run has 3% to itself. What could still give a tenth or more:

- Groups that differ only in their nodes' names could share a live run, as they share a search. That is half of the runs here, and a third of their time. It changes what a run's report and a dossier name, so it was not begun.
- A larger library would shorten the repairs, above all on rings with outages and under vendors' faults, which have nearly all the groups that come out dearer.
