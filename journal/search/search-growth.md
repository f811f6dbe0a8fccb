# Small groups first, and edits that change several things

## The problem

The five fault models that the search had been tuned on took under a CPU second. Others did not: `byzantine:1,crash:1` at n=12 and a
budget of 59 took up to 11 s on 32 cores, and found nothing in 30 s on three. One record was missed, and an older commit found cheaper
protocols against two liars than the current one.

I ran 22 sets of fault models at up to five sizes each, for 5 CPU seconds. A person's committee was reached almost everywhere, except
under `crash:4,uniform`. The trouble was depth. Of 28 descents on that shape, 25 ended on the same 65 messages, when 55 was possible.

The cheapest protocols for large groups had one thing in common: a core of 6 to 10 nodes, and listeners who each cost the same few
messages. From a whole group's protocol, making a listener takes two new rules and a new role at once. No single edit does that.

All figures here are CPU seconds of one worker on a busy machine. The *hard set* is 34 requests near the best known cost, with 3 to 6 seeds
each, stopped at 3 s. Its figure is the geometric mean of the time to an answer, and differences under a quarter are noise.

## The options

| Option | Outcome |
|---|---|
| Search the whole group only (`Settings(growth=False)`) | Hard set 2.11 s, 38 of 102 runs unanswered |
| Search a group near the smallest possible, then grow it | 1.38 s, 28 unanswered. Poor on rings, on step limits, and on two-layer committees, which need 11 nodes |
| **Both** | 1.06 s, 18 unanswered |
| Price absent listeners by a formula, and let the core change size | Not built. The price is not fixed: a crasher's word misleads a listener unless the core is uniform |
| Grow one or two nodes at a time | Worse than one jump (see the next table) |

Growth proposes about a hundred ways and lets the screens choose: stretch a role, let the new nodes overhear a role, or have just enough nodes
tell them. So it needs no formula to be right.

## Weighing many ideas at once

One comparison cost two minutes and still drowned in noise. So each of five experiments gave every run a random setting of 9 to 26 knobs, and
ranked its cheapest verified protocol among the runs on the same request. The figure is the gain in percentile points between a knob's two
settings, with a standard error of 2 to 3. With this many knobs, some gains of 4 or 5 are luck.

| Change | Gain | Kept |
|---|---|---|
| The edit policy learns | 13 | yes |
| An edit that makes the origin listen like another role | 9 | yes |
| Six roles, not four, counting the origin | 6 | yes, seven |
| Descents that stall after 12 generations, not 30 | 6 | yes, and then 6 |
| An edit that gives one node its own copy of a rule | 5 | yes |
| Growing the four cheapest parents, not one | 4 | yes |
| Less or no noise on the price | 0 to 4 | yes, none |
| An edit that merges two types | 4 | yes |
| Three passes a generation, not six | 4 | yes |
| Niches by the counts that send | 3 | yes |
| Less or no turning away from a niche that makes no progress | 2 to 4 | yes, none |
| A bandit over group sizes | 2 | no |
| An edit that recruits idle nodes; styles that ban the inserting edit; harder screens for every parent | -1 to 1 | no |
| Growing in stages | -5 | no |

My guess had been that the schedule of restarts, heat and niches held the gain. It held little: what paid was what can be proposed. Drawing
counts mostly where the faults make them matter (one more than the liars, all but the faulty) took 24 tight requests from 0.28 s to 0.19 s.
With all this and the [repairs](search-learning.md), the hard set takes 0.34 s, with 4 of 204 runs unanswered.

Three things were found by looking at single slow runs:

- **Rings got slower**, 0.25 s to 1.2 s at n=12 `crash:3`, once descents were short. An edit that passes on what a rule reads gave 0.18 s. A climb
  that stays near the budget for longer gave 0.10 s.
- **A climb had no restart**, and could sit in a dead end for 6 s.
- **With `crash:4,uniform` and `byzantine:1` together**, the [early trial against one liar](search-screens.md#the-order-of-the-trials-is-the-score)
  was skipped, since no one model had a liar and a second fault. At n=32 that was 1.5 s, and is 0.09 s.

Native code gave little. Evaluating a rule once for each role gained nothing, and AVX-512 gained 1 to 2 times on the attacks alone, which
was not worth a second code path. Placing no faults in nodes that never send gained up to a third of the attacks' time, and stayed.

## What it came to

The first release and this search, in turn, on a quiet 32-core machine. The last trace repair came later, and is not in these figures.

| | First release | Now |
|---|---|---|
| Slowest of 27 whole waits (`benchmarks/interfaces/waits.py untuned`), three runs | 10.2, 5.1, 10.8 s | 0.68, 0.67, 0.56 s |
| `benchmarks.grid --cap 4`, tight, one worker: median, p90, runs stopped of 496 | 0.39, 2.7, 31 | 0.06, 0.19, 0 |
| The same with a step limit | 0.36, 3.6, 44 | 0.06, 0.35, 1 |
| Close budgets: runs stopped of 188; requests of 47 that four workers all missed | 107; 20 | 12; 1 |

The slowest shapes of the first row were tuned on this time, so the grid is the fairer test. Its close budgets favour the new search, which
found the cheaper protocol for 46 of 56 shapes, and the dearer for one.

Growth is not free. Switched off, rings came up to 1.7 times sooner for one worker. But then four requests at n=12 and 16 (`crash:3,uniform`, `crash:4,uniform` and
two of `byzantine:1,crash:1`) went unanswered at 3 s in 58 of 80 runs, against 3. The n=7 record of 56@3 is also slower than it was, 21 s against 1.5 s. [The cause](search-long-runs.md#the-cause) was found later.

## The last record

n=16 `crash:3,uniform` had stopped at 73@4, and I had put that down to another shape. It is the same shape. I worked out a 72 on paper, to
see which step the search could not take: one role must be written to later than the rest. That became a general edit, so **this record is
not a blind test of the search**. From a 73, with all its time on that one parent, the search then took a few seconds.

It still failed when asked for at most four steps: 0 of 24 runs of 6 to 8 s from a 73, against 6 of 8 with no limit. The way down seems to lead through
five steps. Half of the returns to an earlier leader now ignore the limit.

## Depth against two liars

The cheap family has one message type and `relay`. It is easiest to find at n=8 or 9, where listeners do not drown the core's cost. Ten lone
workers at n=16 had all stopped at 96 after 15 s. Now two reached 85 and 86 in 30 s. In four minutes one worker found 43@5 at n=8, which grows to 48 at
n=9 and 83 at n=16.

One point is not back. At three steps the baseline finds 91 in one of eight runs of 30 s, and today's search 94 or 95. There the origin's first message is also
a vote, which needs a larger first layer at the same time. [It came back later](search-long-runs.md#what-it-came-to).

## Audits

With three passes a generation there were too few long children to choose from, and workers repeated each other. These are 24 workers on each of five
tight requests for 0.6 s, counting the repeats that gossip with a lag of 0.25 s would miss.

| Which children are checked | Distinct verdicts a CPU second | Repeats |
|---|---|---|
| The longest of those that the descent passed | 97 | 15.8% |
| The same, but none that is short | 62 | 9.9% |
| The longest of the whole generation, screened for the purpose | 101 | 5.3% |
| **And a few children are bred from the last one checked**, with 30% of the time for checks | 137 | 2.7% |

Checks have a fifth of the time until there is an answer, and 30% after it. Not checking a climb's result would save another 0.7 points, but
that check is the guard against the screens' blind spots.
