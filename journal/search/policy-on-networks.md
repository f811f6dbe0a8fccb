# A learned policy for the search on networks

## The problem

The learner kept a [library](search-library.md) of past answers, and a plan fits only its own network. So nothing carried over from one network request to the next, and about 110 tuned constants
steered them all. The aim was a third of the untrained CPU time to the same price, on requests held out by network, size and fault model. Half was the least that would count.

## Where the time went

I profiled untrained searches of 8 CPU seconds on 39 drawn requests, before the [committees](committees.md) existed.

| Faults | Annealer | Walks and builds | Of the derived edits, accepted | Of the annealer's work, in attacks | When the price stops falling |
|---|---|---|---|---|---|
| Crashes alone, or one lying node or unit | 51–86% | 1–44% | 21–30% | 12–59%, for 10 to 850 counterexamples | Usually with the first run, at 0.2–0.6 s |
| One liar and crashes, or two liars | 47–81% | 14–41% | 3–13% | 2–39% | It is still falling at 8 s |
| Three liars, or `byzantine:2` with `crash:3` | 0–38% | 8–75% | 6–25% | 0–31% | Likewise, and the checker takes 16–50% |

So easy requests wait for a first run that is ten times longer than they need, and for a built start that is never used. Harder ones depend on where a run lands. With four runs from each of ten drawn votes,
the best run of a middling vote was up to 16% dearer than that of the best vote.

## The design

One trainer serves every search. A head is a linear table over sparse features, crossed with a few numbers that describe the request. I chose that over a small neural network, which I did not try, because a score
must cost well under the 5 µs of an edit, and because the fit must give the same bytes everywhere. `numpy.bincount` and `math.fsum` add in a fixed order, which BLAS does not. The test's pinned digest
is the same with AVX2 and AVX-512 switched off. It has not been run on ARM.

## Results

`python -m benchmarks.network_policy --requests 104`, on 32 idle cores. The goals are the median prices of untrained searches after 1 and 4 CPU seconds. Of 312 requests, 303 had a goal. The figures are geometric means of the times as fast,
with 95% intervals over the requests. They are from before the fall-back that is described below.

| Held out | A first plan | The price of 1 s | The price of 4 s |
|---|---|---|---|
| All | 1.12 [1.01, 1.23] | 2.80 [2.49, 3.12] | **2.52 [2.24, 2.83]** |
| New networks | 1.10 [0.92, 1.30] | 3.14 [2.64, 3.69] | 2.71 [2.24, 3.29] |
| New sizes: 10, 13 and 16 | 1.14 [0.97, 1.34] | 3.38 [2.81, 4.05] | 3.33 [2.75, 4.05] |
| New fault models | 1.11 [0.92, 1.33] | 2.02 [1.63, 2.52] | 1.73 [1.41, 2.11] |

| Family, to the price of 4 s | Requests | Times as fast | The ratio of the total times |
|---|---|---|---|
| No liar | 69 | 3.92 [3.10, 4.89] | 1.29 |
| One liar | 17 | 9.42 [6.80, 13.46] | 10.83 |
| One liar and crashes | 101 | 1.94 [1.58, 2.36] | 1.43 |
| Two liars | 23 | 2.38 [1.76, 3.31] | 1.69 |
| Two liars and crashes | 43 | 1.84 [1.42, 2.40] | 1.38 |
| Many liars | 40 | 2.15 [1.59, 3.01] | 1.34 |
| Many liars and crashes | 10 | 1.43 [1.14, 1.82] | 1.27 |
| All | 303 | 2.52 [2.24, 2.83] | 1.45 |

So the aim of 3 is missed. Two is met for the typical request, but not for new fault models, nor for the total time, which the slow requests dominate. Searches were cut off at 8 s in both arms.

### The example networks got worse at first

In three runs of `benchmarks.network_targets`, the tables missed `ring-15` by 8%, 241% and 15%, and `dual-hub-16.fast` twice, by 8% and 6%. On the ring the learned cooling ends with 30 to 70 flaws, and its runs were almost never proved.
A search now goes on with the tuned annealer if two trained runs fail before any is proved. No weight was fitted on those networks, but this rule was prompted by them.

| With the fall-back: 30 searchers of 4 CPU seconds, three runs | Trained | Untrained |
|---|---|---|
| `ring-15`, whose target is 526 | 497, 513, 512 | 507, 523, 494 |
| `dual-hub-16.fast`, whose target is 855 | 869, 833.5, 864.5 | 868.5, 844.5, 839.5 |

On 152 further held-out requests, with goals of 0.5 and 2 s on a busy machine, the gain to the later goal was 2.34 [2.01, 2.76] without the fall-back and **2.27 [1.92, 2.68]** with it. The least family then had 1.40, and the totals 1.30.

## What each head gives in one run

These are single runs from new starts on 14 tuning requests with one liar and crashes, or two liars. Each row has 250 or 500 runs. The figure is 100 times the mean logarithm of a proved price over the lower bound, so one point is 1%.
Differences of under 0.7 mean little. **A cooling three times as long gives 2.4 points.**

| Tables | CPU ms | Mean | The best third |
|---|---|---|---|
| None, 20 slices | 108 | 51.2 | 44.7 |
| None, 60 slices | 247 | 48.8 | 42.4 |
| Votes alone: the best of eight | 91 | 48.9 | 44.0 |
| Motifs alone, of four traits | 98 | 49.6 | 43.1 |
| Audits and the runs' dials | 113 | 49.0 | 43.1 |
| All of those | 123 | 45.1 | 40.8 |
| The same without audits | 111 | 44.9 | 41.1 |
| All of those, and the filter of edits | 125 | 44.1 | 40.3 |
| After twice the training, without motifs and with those of four traits | 116, 125 | 46.3, 44.4 | 41.7, 40.3 |
| Another such training, without motifs and with those of eight traits | 118, 129 | 45.6, 43.5 | 40.8, 40.1 |

The audits' head gives nothing here. On easy requests it cuts the states of attacks from 20,000 a run to 2,000.

### The filter of edits did harm three times

With 3 to 8% of edits accepted, I expected the most from a filter. It gave the least for the most work.

| Filter | Accepted edits, against none | Points gained |
|---|---|---|
| Skip what has odds under 0.06, or 0.15 within a site | 2.4 times | −2.3 |
| Bars three times as high | 2.3 times | −4.3 |
| Bars five to ten times as low | 1.8 times | 0 |
| A bonus for taking away an old message | 1.4 times | −3.5 |
| Low bars, and no feature for a message's age or refusals | 1.4 times | 1.0 |

The likeliest edit to be accepted is the one that undoes the last, and I take it that a filter which can see a message's age mostly goes back and forth.

The third harm showed only under `outage:1@site,uniform`, where 28% of runs ended with no proof, against none. Some flaws there have only unlikely mends. Never filtering a mend cured that, and cost 1.6 points on the harder requests.
A higher floor proved 97%, and a bonus for the flaw's weight 95%. Trying every mend once the flaws weigh eight times what they began with proved all, for 0.4 points, and is what is kept.

## What traces give

| Try | Without traces | With them |
|---|---|---|
| The filter knows whether a new message would have come in the last four runs that beat the loss of the old one | Log loss 0.307. The best fifth of edits has 67% of those accepted | 0.286, and 69% |
| The choice of audits knows each placement's record, and who was faulty or left out in the last counterexamples | Log loss 0.146. The best fifth has 86% of the flaws | 0.131, and 88% |
| A scenario's stake follows its trace: one node left out, many, or only one that delivers | | A stake 1.5 times as high costs 0.04, 0.13 and 0.47 points, each ±0.28 |
| Halfway through a run, a forecast of where it ends | Correlation 0.17, from the price | 0.33, with the weights of the scenarios that beat it |

The first three are shipped. `benchmarks.trace_ablation` takes them all away. On 152 further held-out requests, with goals of 0.5 and 2 s, **the traces give 1.06 [0.99, 1.14] and 1.04 [0.95, 1.13] times, which is nothing measurable.**
The blind arm still paid for reading them. The pool already replays every trace on every edit, so the policy can only save that replay. The forecast is too weak to stop runs by, and I did not build that.

On those requests, a search that takes notes was 1.22 [1.10, 1.35] times as slow as one that does not. Tables trained afresh on only 3,200 searches were 1.09 [0.98, 1.19] times as slow as the shipped ones.

## Training

- **Dials are learned from random turns.** A search that takes notes adds noise to each dial, and the fit regresses the outcome on the noise, within one request. So such a search no longer goes the same way as one without notes.
- **The first score rewarded the wrong thing.** It was the price at 1/16 s, 1/8 s and so on. A dear built plan beat no plan, so the policy kept building first, and gave 1.6 times on the tuning requests. A search is now scored from 1/4 s on, by its best find less a small charge for the time of it.
- **Weights leaked between kinds of request.** Motifs and dials learned under two liars made some requests without liars several times slower, though the filter's fault above had a part in that. Those two heads now share no weight between such requests.
- **Ordinary searches have few new starts,** about 1.3 each. Half of the training requests therefore get nothing but short runs from new starts. A cluster has no such practice, and learns motifs and votes more slowly.
- **A constant step left the dials noisy,** by about 0.7 of their spread. Steps now shrink to a fifth.
- **A cluster must not spoil the shipped tables.** A request with one search gives a round nothing to compare, while each round used to forget 1%. A mature table now falls back towards its own past and not towards zero.
- **A dial held up the first plan.** With any weight over 0 the annealer's whole first run came before the build, and a fault test's request of 0.5 s got no plan. The annealer now goes first for at most 30 steps, and no dial can lengthen a first run.

The shipped tables had 7,800 searches. The first 5,600 ran before the rule for stubborn flaws and the shrinking steps, and all of them before the bound on the first run.

## The named networks before the policy and the committees

At 532142cd, three runs on 32 idle cores met all twelve cases. The later build misses two, and the cause is not isolated.

| Network | Delay, ms | Best known | Mean price | Seconds |
|---|---|---|---|---|
| `pair-8` | 14 | 78 | 78 each time, which is optimal | 1.3, 1.2, 0.9 |
| `vendors-12` | 16 | 87 | 87 each time, which is optimal | 2.1, 2.0, 1.8 |
| `triangle-9` | 61 | 284 | 289, 286, 286 | 6.7, 6.8, 7.0 |
| | 50 | 285 | 287, 289, 286 | 6.8, 6.9, 6.7 |
| `mesh-12` | 66 | 666 | 654, 630, 642 | 7.1, 7.2, 6.9 |
| | 34 | 2,324 | 685, 689, 696 | 7.2, 7.3, 7.3 |
| `mesh-12-outage` | 47 | 522 | 543, 517, 534 | 3.9, 7.1, 7.2 |
| | 34 | 599 | 563, 553, 554 | 7.1, 7.3, 6.8 |
| `ring-15` | 37 | 501 | 504, 513, 520 | 8.2, 8.3, 7.8 |
| `dual-hub-16` | 74 | 798 | 818, 808, 814 | 8.0, 8.2, 8.1 |
| | 50 | 814 | 830, 852, 830 | 8.5, 8.4, 8.2 |
| `hard-ring-16` | any | none | 454, 460, 462 | 8.6, 9.0, 8.1 |

On a busy machine, two runs each of `ring-15` gave 562 and 535 with the shipped tables, 535 and 544 with none, and 532 and 521 with 0.75 s more search.
