# Requests drawn at random: large faults, and what saved traces can teach

## The problem

Every grid so far had been written by hand, with at most four faults. I drew about 700 shapes at random instead: n from 4 to 32, one to three fault models, and any number
of faults that no theorem rules out. One worker had 3 s for each, mostly at the tight budget. Those that it missed were of four kinds.

| Missed | Cause | Done |
|---|---|---|
| Seven or more faults with liars among them | Screening one correct candidate took about 50 ms, and one generation up to 4 s | Placements are sampled |
| Rings just under the checker's limit, such as n=32 `crash:6` | The search counted placements with fewer faults too, which the checker skips | It counts as the checker does. Three more shapes are answered, in 16 to 25 s on three workers |
| Rings over the limit, such as n=32 `crash:8` at 279 | 10.5 million placements | Nothing: see below |
| A uniform model beside one with many crashes, in a small group | They have no solution | A new theorem refuses them at once |

Then 160 new shapes went into `benchmarks/data/drawn.txt`. Half were used here, and the other half only for the last table.

## Sampling the placements

On 12 slow tuning requests with four or more faults, 38% of all time went to 556 candidates that passed at ten times the usual effort. A wrong candidate fails after a twentieth of one round, on average.
And the rounds repeated the *first* 200 placements, so with six roles the later ones were never tried. Mean CPU seconds on those 12, with 8 seeds, stopped at 2.5 s:

| Option | Mean | Stopped, of 96 |
|---|---|---|
| As it was | 1.23 | 18 |
| No further rounds after 20 probes for each unit of effort | 0.97 | 12 |
| And a sample of 60 placements where there are more | 0.91 | 10 |
| A sample of 24 | 0.77 | 4 |
| A sample of 10, and 8 probes | 0.73 | 7 |
| **A sample of 12, and 5 placements for each unit of effort** | 0.77 | 5 |

The sample favours faults that share a role, which is hand-written knowledge. What is left on these requests is mostly the checker's time on the answer.

The held-out half, in three runs of each in turn on a quiet machine (`benchmarks.grid --drawn held-out --cap 4 --seeds 6`):

| Runs stopped at 4 s | Before | After |
|---|---|---|
| Tight, with and without a limit on steps, of 960 | 2, 0, 2 | 0, 0, 0 |
| Close, of 486 | 71, 60, 61 | 55, 53, 55 |
| Answered in `benchmarks.search.sizes deep`, of 128 | 69, 64, 69 | 76, 75, 77 |

That is a small gain, since few requests have so many faults. **One figure got worse**: the slowest tight request for six workers went from at most 0.16 s to between 0.22 and 0.93 s. n=25 `crash:5` is now
checked inside the slice, where the grid counts it. Before, it was handed back, and its proof was off the clock. Its whole wait is the same: 1.5 to 2.2 s on two workers, against 1.9 to 2.9 s.

The records did not move (`benchmarks.search.records`, four runs of each, not in turn). All 13 were met every time, and 12 within 2 s. n=16 `crash:3,uniform` 72@4 took 15, 30, 46 and 56 s before, and 21, 40, 42 and 44 s after.

## Close budgets: nothing else helped

Four experiments of about 800 runs each gave every run a random setting of up to 13 knobs, and fitted the rate of answers. The standard error is about 10%.

| Idea | Speed, as a multiple |
|---|---|
| End a descent early at a place where two others ended | 0.94 |
| Shun the niches in which earlier descents ended | 0.92 |
| Take savings in a random order, not the largest first | 1.04 |
| Keep near misses at random, not the smallest savings first | 1.04, 0.89 |
| Repair each distinct near miss evenly | 1.11, 0.77 |
| Repair children of equal cost too; give repairs 70% of a stalled generation | 1.10, 1.05; 1.04 |
| Let a return drift to longer candidates | 0.98 |
| Less greed in a return | 1.24, 1.01 |
| A ceiling that rises at a random pace in each climb; smaller climbs | 1.17, 1.03; 0.97 |
| More climbs in whichever group, small or whole, has ended cheaper | 0.98 |
| Random placements for rings as well | 0.93 |

The two that looked best did not repeat. A cap of 2,000 or 5,000 states on optional checks, not 20,000, changed neither the waits nor the rate of verdicts.

**n=12 `byzantine:2` 75@3**, which had become slower than in 0.2.0, is not mended: 8 of 24 runs, against 7 before and 18 in 0.2.0. It was among these tuning requests, so it is no longer held out.
The last message is saved by giving one node its own path at equal cost and then dropping a target, and that happens mostly in fresh descents of the whole group. In 326 runs on it alone, no growth was 2.4 times as fast,
and fewer returns 1.3 times. None of ten other constants helped by more than the noise. But without growth the hard requests take seven times as long, so it stays.

## Saved traces

I looked for a use of saved traces that would shorten a wait. The best candidate was to keep their attacks in the weights, for other workers' screens. But switching off even a search's *own*
library of attacks cost nothing (1.10), so another's cannot be worth more. The probes find the same attacks in microseconds.

| Option | Outcome |
|---|---|
| Share attacks through the learner | Not built, for that reason |
| Delete all that is learned of rules | The same waits, and the shortest code. But the learner would then read no trace at all, and it is meant to learn from them |
| **Learn of rules from answers and failures alone** | Chosen. The counts of every other pass are gone, with the code that batched them |

A note now takes 29 to 36 bytes on average, not 137, and the learner reads 344,000 to 404,000 verdicts a CPU second, not 141,000 to 238,000. The rules and the blame still add nothing measurable:
0.100 s on the hard requests with them, and 0.097 s without.

## Rings over the limit

At the tight budget every node hears from exactly C+1 others. Without `next` that takes roles of about C nodes that write to each other in a cycle, so it depends on how n-1 divides.
The search found one at n=24 `crash:11`, and none at n=32 `crash:8`. The general answer is a checker that knows a ring's symmetry, which would be new trusted code in both checkers.

## Readability

I took the first answer and the front after 0.7 s from two runs on each of the 80 tuning shapes: 372 protocols. The checker found no rule that could go without a failure or more steps, and the linter had no remark.
The median has five lines of rules, and the longest ten. The cheapest for mixed faults have up to six roles named `r1` to `r6`, and are hard to follow.
