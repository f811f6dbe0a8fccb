# Learning from the ledger's protocols

## The problem

The aim is that a trained search is 3 times as fast as an untrained one with the same priors, on held-out requests, and that no fault model is slower
than 0.9. [Races between values](search-races.md) gave 1.06, and attacks from saved traces 0.94. Before building anything I measured what a perfect
learner of each thing could give.

Three sets of requests were fixed first. **Training** is the 20 requests of `benchmarks/search/tuning.py`, each searched by a team of 8 for 8 s. **Development** is
the 12 old held-out requests and 8 more, to which I later added 8 in larger groups. The **final** 16 are in `benchmarks/search/learning.py`. Half of those have
faults that training never met. No search ran on them until the design was fixed. All times are CPU seconds on 8-core AMD EPYC virtual machines.

## The ceilings

These come from single lines on 21 requests with liars: 11,000 untrained ones, and more for the arms. The budget is the least that the untrained
lines reach in under 12 s an answer. They were measured on the search as it was before symmetric lines and early giving up.

| What would be learned | The oracle | Times as fast |
|---|---|---|
| Attacks | The walk's whole pool, warmed for free by an earlier line from the very same start | 1.2 |
| A value of motifs | A table of 1,100 kinds of signal and node, described relative to the faults. It is the log ratio of their frequency in the request's own six best nets to that in ordinary ends | 1.08, or 1.2 at a higher strength |
| The same table, from other sizes | | 1.0 |
| The same table, from other faults | | 0.94 to 0.98 |
| Which start to take | The best eighth of 40 starts, chosen on half of the lines and timed on the rest | 0.3 to 12 by request, and 1.5 over all |
| Which lines to drop | The best of 25 cut-offs on a line's cost at a given time, chosen with hindsight | 1 to 11 by request, and 1.7 over all |
| Whole protocols, same faults | A line from the ledger's net for another size | 2 to 40 if its senders fit, and nothing if not |

- **Traces cannot pay.** Even a pool from the same start gives 1.2, and a ledger's would come from other nets.
- **Motifs were my best guess, and gave nothing.** A cheap net's parts are also common in the dear nets around it. Making it lower does not make it easier to reach.
- **Dropping lines needs no ledger.** A line's cost against the best so far says enough, so it became part of the untrained search.
- I did not build a learned choice of edits. The prototype measured 1.03 for one, and a rejected edit takes 0.3 µs, which is less than a network's answer.

So only whole protocols had the room.

## Carrying a net to other faults

A net is **transposed** by cloning or dropping senders and refitting each count, and then repaired by a walk.

| Repair | Lines | What came of it |
|---|---|---|
| The ordinary edits, for up to 160,000 of them | 39,000 | 10% survived the probes. No line from other faults met the budget of any request with three faults or more, but for two easy ones. |
| Only edits that take no message away, with a fresh guess every 3,000 | 19,000 | 33% survived, against 17% with all edits. The heavy ones were then refuted. |
| The same, going on until a net is *proved* | 24,000 | Nets that the untrained search never reached in 5 s: 78@3 for `byzantine:1,crash:2` at n=10 (usually 91), from two liars; 111 for that model and two liars at n=14 (usually 123), from three. |

With all edits, a wrong net sheds layers until few attacks beat it. That is why the earlier trial of other models' protocols was worse than nothing. Trimming the
clones' inputs, or keeping a node's excess of messages, made no difference, and I left both out. Lifting a net to more faults almost never works: 4 of 1,715 lines for
`byzantine:1,crash:3`, and 1 of 1,775 for `byzantine:3`, all of them dear.

## Sharing the time

These are whole searches of 4 or 5 s on the development requests. A budget is what a quarter of untrained runs reach. The untrained search got faster between rows, and
each row is against its own.

| Design | Faults met in training | New faults | The worst of the new |
|---|---|---|---|
| Adapted lines join the ordinary ones | 6.3 | 1.27 | 0.61 |
| Kept apart, with a fixed share when not leading | 6.0 | 1.09 | 0.67 |
| A right example goes first, and the share decays while nothing is gained | 10.4 | 0.93 | 0.59 |

Joined lines set a trap. For two liars at n=8 in 4 steps, the ledger's 46 took the turns of the lines that could reach 45, and the search ran at 0.15 to 0.29. Kept apart it ran at 0.65 to 0.73.
Random perturbations of some 20 settings over 8,500 runs showed only two that mattered: serving a right example at once, and the share of a leader.

Then I compared which examples to try, on 12 requests with new faults and about 100 runs each.

| Examples | Times as fast | At a budget that three quarters reach |
|---|---|---|
| Within one liar and one fault, either way | 1.12 | 1.11 |
| **Only those with at least as many** | 1.33 | 1.14 |
| Only those with just as many | 1.10 | 1.07 |
| The same, with no transposing | 1.10 | 1.04 |

The product also tries examples that trade a liar for a crash, since the first row was better than the second on the one family where those exist. Requests on which
the adapter took no time at all measured 0.74 to 1.2, so that is the noise of a single request here.

## The final requests

The budgets come from about 100 untrained searches each. Then each arm had about 230 searches of up to 6 s for each request, drawn at random on the same machines, and every
answer was proved again. The first run is the clean test. The untrained search was improved while it ran, so I ran it again with that search and one more arm. The learning did not change in between.

| The search is given | First run: all 16 | Second run: all 16 | Faults met in training | New faults | Slowest request |
|---|---|---|---|---|---|
| **The library** | 1.90 | **1.76** | 2.94 | 1.06 | 0.88; 0.74 in the first run |
| The library without the request's own faults | 1.08 | 1.11 | 1.18 | 1.06 | 0.84 |
| The coordinator's plain seeds | 1.16 | 1.16 | 1.34 | 1 | 0.53 |
| The library and those seeds, as in a cluster | | 1.94 | 3.56 | 1.06 | 0.81 |

**The aim of 3 is missed, and so is the floor of 0.9.** All of the gain is reuse of protocols, and nearly all of that is for the same faults. Saved traces give nothing, since nothing reads them now.

- Three requests gain 6 to 17 times, because an example meets their budget at once. The one search in eight that ignores the library is in these figures, and takes most of their time.
- Two gain from other faults: `byzantine:1,crash:1` in 3 steps by 3.9, and `byzantine:2` with `crash:3,uniform` by 1.9.
- The other eleven lie between 0.88 and 1.16. My development figure of 10 for known faults was far too hopeful. There, most budgets happened to be ones that training had already reached.
  Here an example is often a few messages too dear, and it takes time from the ordinary lines while it leads.

I also asked the 16 of real clusters with 8 workers on 8 cores, with `--first`, after each had served the training requests for 4 s apiece. This is wall time, with 8 clusters in each arm.

| The learner against | First run | Second run | Faults met in training | New faults |
|---|---|---|---|---|
| A cluster with the same history and no learner | 1.06 | 1.39 | 1.01 and 1.72 | 1.12 |
| A cluster with no history | | 1.35 | 1.77 | 1.03 |

Eight runs are few, as the two results show. The gain is smaller here because a wait has a floor of about 0.4 s, and because the coordinator carries protocols between sizes without the learner.

I kept the library because it is the only thing with a ceiling above 2, it reaches other faults, and it ran at 0.74 and 0.88 at worst where plain seeds ran at 0.43 and 0.53. Next I would let it take over the coordinator's seeds
from other sizes, so that the untrained searches are free of them too. That first needs the cause of the one request on which seeds do better: two models at n=10 in 3 steps, 2.5 against 1.1.

## What was deleted

The races, their notes, the near misses that were checked only to carry them, and the attacks made from traces. A pass that an earlier release saved with a note is
not learned from, because those ledgers hold millions of optional checks.
