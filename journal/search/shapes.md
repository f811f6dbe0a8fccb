# A library of proven shapes

## The problem

The [learned tables](policy-on-networks.md) on networks gave 1.2 to 2.2 times, a cluster hardly improved them, and counterexamples added nothing. A fleet spent most of its CPU time in the search.
A prototype that kept each proven plan as a shape was 6.6 times as fast on its own generator, and 2.1 times on another. The search on networks is now built on that idea, and [the manual](../../docs/internals/shapes.md) describes it.

## Results

They were measured while the per-node walk still ran on networks, and before the annealers' vectors and the stopping rule changed.
These are from 32 cores that ran nothing else. `python -m benchmarks.shapes` ran both sides in one go, on 49 requests from `benchmarks/search/network_requests.py`, with three seeds each. Training never uses that generator.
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

**The per-node walk has left networks,** with the built starts that it repaired. That removed 1,400 lines. I had first kept it, since under `byzantine:2` or `crash:3` 600 of the 872 plans that came from a shape came from one of its nets.
But winning is not gaining: without them another shape ends at about the same price. Each row pairs searches with one seed, with and without the walk, its nets and the built starts.

| Requests | Pairs | Price without, over price with | Over 5% dearer; cheaper |
|---|---|---|---|
| The held-out generator | 88 | 1.002 | 8; 5 |
| The same, with ten times the patience | 25 | 1.013 | 3; 0 |
| `benchmarks.topologies`, and the training generator | 190 | 1.000 | 14; 13 |
| `byzantine:2`, alone and with `crash:3` | 89 | 1.008 | 17; 9 |
| Six CPU seconds each | 24 | 0.999 | 0; 1 |
| `mesh-12` and `mesh-12-outage` at their tightest delays, six seeds each | 12 | 1.018 and 0.951 | 4; 5 |
| These and the other example networks | 473 | 1.002, in the same CPU time | 47; 33 |

One loss shows on the examples. From one site of `triangle-9` the walk reached 282 in half of the searches of 2 s, and without it they all end at 298. That is 2% of that network's mean price.

Each side found one plan that the other did not. On 1,138 small requests with odd faults, cuts and limits, none lost its plan. Three things had depended on the walk:

- On LANs the stored nets are records of the search without a network, and prices rose 4% without them. So a net is still offered wherever it fits unchanged.
- Two nodes cannot vote, and now get the flood.
- On ten cloud regions the walk mended late threshold protocols, and met a budget of 737 at 256 ms from 5 seeds of 6. Without it that fell to 2 of 6. The search for two steps finds its record within 500 slices or hardly ever, so it now starts afresh then,
  and gets half of the time while the annealers have nothing. That gives 10 of 12 new seeds. Restarts after 300 slices gave 11 of 12. I also guessed that seeking two steps alone would be quicker, but it found the record from 2 seeds of 24, against 8.

**Wirings and committees share one scheduler and one placer, but their annealers were not merged.**

## Shapes without a network

A request without a network is a LAN whose links all cost 1, so the library can serve it as it is. These are the messages after one CPU second of the usual search, and after half a second of the search on such a LAN, for three seeds.

| Request | Usual search | From shapes | Best known |
|---|---|---|---|
| `byzantine:2`, n=7 | 44, 44, 44 | 43, 43, 43 | 38 |
| n=11 | 54, 54, 55 | 54, 54, 54 | |
| n=16 | 79, 80, 81 | 79, 79, 79 | 78 |
| `byzantine:1,crash:1`, n=8 | 33, 33, 33 | 33, 33, 33 | |
| n=12 | 49, 51, 48 | 49, 49, 49 | 48 |
| `byzantine:2` and `crash:3`, n=10 | 86, 98, 88 | **71, 71, 71** | |
| n=14 | 94, 98, 103 | 98, 98, 98 | |
| `byzantine:3`, n=13 | 120, 124, 120 | 120, 120, 120 | 113 |

Another half second of the usual search, seeded with that plan, gained one message in 2 runs of 24. So shapes give the usual first answers, and no record. The one large gain is a stored protocol that happened to fit. I did not build this in.
A cluster's [library of protocols](search-library.md) already gives that kind of gain, and a shipped one would end the claim that these requests are searched from nothing.

## The records without a network

These are teams of four searchers that share their finds, with six CPU seconds each, by `attempt` of `benchmarks/search/tight_groups.py`. Release 0.7.0 ran beside today's search on a busy machine, with the same 19 seeds.
A team is much smaller than a default cluster, so that a loss would show.

| Record | Met by 0.7.0 | Met now |
|---|---|---|
| `byzantine:2`: 38 at n=7 | 7 | 10 |
| 40 in four steps | 19 | 19 |
| 44 at n=9 | 9 | 8 |
| 78 at n=16 | 8 | 6 |
| `byzantine:2` and `crash:3`: 73 at n=9 | 11 | 16 |
| 89 at n=13 | 19 | 19 |
| All 114, and their CPU seconds | 73 in 1,570 | 78 in 1,520 |

## `hard-ring-16`

In 20 default requests with three workers, the mean price was 470.4 in 15 and 459 to 465 in the rest, after 3 to 6 s. So the target of under 470 every time is missed by 0.1%. Three of the four distinct origins end within 0.4% of one price from every seed.
The fourth stands for five nodes. Half of its searches end at 523, and the others at 486 to 496. The target would need more searches of that origin than a default request has, or a better shape for it. Training on this network would give one, and would prove nothing.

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
