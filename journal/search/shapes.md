# A library of proven shapes

## The problem

The [learned tables](policy-on-networks.md) on networks gave 1.2 to 2.2 times, a cluster hardly improved them, and counterexamples added nothing. A fleet spent most of its CPU time in the search.
A prototype that kept each proven plan as a shape was 6.6 times as fast on its own generator, and 2.1 times on another. The search on networks is now built on that idea, and [the manual](../../docs/internals/shapes.md) describes it.

## Results

These are from 32 cores that ran nothing else. `python -m benchmarks.shapes` ran both sides in one go, on 49 requests from `benchmarks/network_requests.py`, with three seeds each. Training never uses that generator.
I did read it before I wrote the training generator, and 26 of its other draws served for tuning. The goal is the price that 0.7.0 has after 20 CPU seconds, and a miss counts as 20 s.

| What | Target | Measured |
|---|---|---|
| Times less CPU to the goal: geometric mean; total | 10; 5 | **2.3** (1.6 to 3.6); **1.65**. 21 runs of 147 missed |
| The same, on the 30 requests that took 0.7.0 a second or more | | 3.6 (2.1 to 6.5) |
| The best family, `byzantine:2`; the weakest with three requests, `byzantine:3` | 2 for the weakest | 26; **0.9** |
| `hard-ring-16`, in 20 requests | All under 470 | **462 to 470** after rounding, with 15 at 470. In 0.7.0 it was 454 to 1,004 |
| A lone request for an example network, in one run | Within 5% in 3 s | All 12 within 5%, in **1.1 to 14.7 s**, with the cluster's start |
| 400 groups with many liars, in two runs: the mean price over 0.7.0's | Within 1% | 0.999 and 0.997 |
| Their groups that are over 5% dearer | 4 | **33 and 6**, the worst 1.45 and 1.84 times |
| Their workers' seconds in the search | 600 | **3,000 and 2,560**. The fleet took 118 and 111 s |
| 400 groups with few liars, in one run | | 0.999, with 2 over 5% dearer. The search had 1,160 s, and the fleet took 50 s |

One after another on another machine, with one seed each, the same 1,122 searches took 656 CPU seconds, for a price of 0.996 and 11 groups over 5% dearer. A cluster gives the common designs several seeds,
but I have not accounted for the rest of that fourfold gap. On that other machine, a cluster with 20 groups took 0.7 s a search.

### What stands in the way

- **Easy requests have nothing to gain.** On 19 of the 49, 0.7.0 needs under a second, and often 0.05 s. Bounds, tables, writing and checking take about that on either side.
- **The library is thin.** It has 20,127 shapes on 66 shelves, from 24,929 plans, and was still gaining. For `ring-15` it had three shapes that fitted, and the next had a forecast 40% higher. From a shape that does not fit,
  a repair is little better than a new start: it makes about 15 accepted edits in each step of 3 ms.
- **Short repairs stay near their start.** A better kind of plan spreads only once some long run has found it. `mesh-12-outage` stays at 533, against the known 522.

## Each idea by itself

The first five rows are arms of that benchmark, with one seed, a cut-off of 3 s, a busy machine and 85% of the final library. No interval but the first excludes 1.

| Idea | Gain | Verdict |
|---|---|---|
| Shapes, against an empty library | 2.9 times (1.7 to 4.9). With none, the search is 0.98 times as fast as 0.7.0 | Keep |
| Fitted weights, against guessed ones | 1.30 (0.89 to 1.93) | Keep |
| Counterexamples that move with a shape | **1.09** (0.86 to 1.39), against a target of 1.5. In single repairs, 76% end right against 73% | Keep, though the gain is not shown |
| Leaving out placed shapes that are much alike | 1.09 (0.97 to 1.28) | Keep |
| Passing the best plan to the walk | 1.07 (0.83 to 1.42) | Keep, for the reason below |
| Other origins' plans as shapes | 0.65% of the price on 224 searches of a fleet, and 1.5 to 2% where vendors fail | Keep |
| Eight times the weights for a line that is left with flaws | Four times the weights mended 69% of 62 such lines, eleven times 79%, and the old ones 39% | Keep |
| Raising a new scenario's weight during a run's ending | 82% of repairs end right against 76%, at the same price | Keep |
| A tournament with five times the edits | +0.7% ± 0.6 in price | Drop |
| Not retrying an edit that was just refused | −0.4% ± 0.4 | Drop |
| A toll on each sort of message, taken from the old table of motifs | −0.2% ± 0.4 | Drop |
| Tuning 34 constants of the cooling by random perturbation | It went back to about the old values, and asked for longer runs | Repairs have 36 steps in place of 14 |
| Exporting only the two thirds of the shapes that had won lately | About 1% dearer, on 69 requests | The release has them all |
| Restarting the search without a network when it stalls, on ten cloud regions | Worse. Repairing its late plans met the budget from 6 seeds of 6, against 5 | Drop |

Shapes do fit sites of other sizes, since a node may be lost or new. A lost sender costs 2 to 5 units by the fitted weights, so it is mostly smaller shapes that serve larger sites.
I did not try traces as a screen before the repair, since the prototype found that they added little to the forecast.

## What was deleted, and what was not

**The six tables for networks are gone,** with their notes and 350 lines of C. That was a trade. On a thin library, the tables of edits, audits and motifs together made a repair 2.4% ± 0.4 cheaper, which is worth about 1.5 times.
Alone they gave 0.9, 0.5 and 1.3%. The placer needed their room in the C, and they needed a training of their own. The dials' usual values became constants. The first 6,000 requests of training still ran with those three tables.

**The walk stays on networks.** Under `byzantine:2` or `crash:3`, 229 of the first 311 plans that came from a shape came from one of its nets. Elsewhere nets won under 3%, and displaced the wirings that they had only polished,
so now a wiring within 3% is kept in their place. The walk also repairs built starts, which are still the fall-back.

**Wirings and committees share one scheduler and one placer, but their annealers were not merged.** So the search's Python grew by about 900 lines, and its C fell by 200. Requests without a network do not use shapes, and their search is unchanged.

## Stopping

I replayed 80 groups' searches under 120 rules. Waiting after a gain mattered more than the least time. The figures are for the one-offs, against searches as long as those of 0.7.0.

| Least steps; share of that after a gain | CPU seconds | Price | Groups of 40 over 5% dearer |
|---|---|---|---|
| 60; 0.4 | 120 | −0.8% | 3 |
| 180; 0.4 | 150 | −1.6% | 2 |
| 100; 1 | 150 | −1.6% | 1 |
| 260; 1 | 225 | −2.5% | 1 |

The rule is 110 and 0.9. The longer wait while a line with flaws is far cheaper was added after I had seen the reported fleet's worst group.

## Wrong guesses

- I expected the library to pay early. Up to 15,000 requests, prices after one second on hard requests hardly moved. I then gave 15% of the requests long, warm runs, and drew more networks with equal sites, as the examples have.
  The gain came after that, and I cannot say which change gave it.
- Checking only the last plan saves time, but that plan is the most intricate. Where a vendor lies beside a crash, a node could have 33 to 44 sets of senders, where the sweep allows 32, and each such proof took 10 s or more.
  Such a line is now annealed again with a toll on rules. Two of the 400 groups still end with such a plan.
- Under dense faults I let failed shapes go on in place of a committee, and one origin ended at twice its price. A committee now starts as soon as a repair fails.
