# Plans under dense fault models

## The problem

With `byzantine:2` and `crash:3`, three liars, or two liars and a site, plans cost 2 to 8 times the lower bound, and some requests got none that could be proved. To see whether the bound was weak or the
search was, I gave one searcher ten times as long. Prices fell by up to 53%, so it was the search. The annealer over wirings made 2,000 to 30,000 edits a second on these requests, against 190,000 with
one liar, and most of its runs ended with flaws left. The bound is weak too: it counts what must enter each site, and nothing of the vote.

| Request | Faults | Bound | 5 CPU s | 50 CPU s | Crowds, assigned, and 3 s more | With committees, 5 s |
|---|---|---|---|---|---|---|
| 2+3+3+5 | `byzantine:2`, `crash:3` | 731 | 1673 | 1062 | 1420 | 1184 |
| 3+3+4+2+2+1, patchy | the same | 1539 | 5071 | 3074 | 5157 | 3189 |
| 1+1+3+2+2+2+1, patchy | the same | 436 | 1378 | 750 | 1356 | 880 |
| 2+1+2+4+3+3, 96 ms | the same | 715 | 3251 | 1518 | 1926 | 1329 |
| 2+5+5 | `byzantine:3` | 739 | 2251 | 1751 | 2709 | 1637 |
| 3+2+4+2 | the same | 449 | 1634 | 908 | 961 | 931 |
| 3+3+5+3 | the same | 529 | 3182 | 2501 | 2877 | 1884 |
| 5+1+1+2+3+1, 104 ms | the same | 956 | 2391 | 2199 | 3523 | 2205 |
| 2+5+2+2+3+1 | two liars and a site | 1236 | none | 9579, unproved | | 5011 |
| 4+2+3+4+2, 100 ms | the same | 1272 | 10166 | 8062 | | 6621 |
| 1+4+5+3+3 | the same | 690 | 5411, unproved | 5105, unproved | | 3118 |
| 3+2+2+2+3+2, 16 sends | the same | 1393 | none | none | | 3726 |

Each is one run for one origin. I tuned on these requests, and the last column is from the first version.

## Starts from the search over crowds

I expected these to win, since they have up to 40% fewer messages. A second of that search and 200 descents over the assignment of ranks (`benchmarks/alternatives/crowd_starts.py`) beat five seconds of the
old search on only four of eight, two of them by under 5%, with the limits on delay ignored. Their dense parts need links that sparse networks lack, they save cheap and dear messages alike, and they say nothing of sites that fail. Reassigning the ranks of the old
search's own plans gained 23 and 38% on two requests, and under 3% on the other six.

The cheap plans from the long runs showed what matters instead: which nodes vote, and spare nodes that bring a member's messages into a site once and pass them on.

## The design

[The manual](../../docs/internals/committees.md) describes it. The annealer over wirings spends its time on general rules and on looking for attacks. This one has only counts, and asks for a simple reason for totality:
nobody delivers unless every correct member is bound to send. That has few enough cases to list, so there is no search for attacks, and a run cannot end wrong.

Its first, untuned runs of one second made 0.2 to 1.6 million edits, and were within 6% of the 50-second price or below it on four of the six requests of the first two models for which they had a plan.

| Change | Gain by itself |
|---|---|
| Relayed votes | 3%: 1117 to 1082, the geometric mean of 12 requests with 2 seeds |
| A run four times as long; a quarter as long | 2%; a loss of 3%. So short runs on many committees come first. |
| Six short reheatings in place of one long run | A loss of 3%. Each run starts hot. |
| An edit by which two nodes exchange what they hear | 6% on one request, and within the noise overall |
| Heats from 0.6 to 2.5 units, and tolls from 0 to 2.5 heats | Under 2% |
| Timing 32 more silent sets after each kept edit, and going back to the best plan when it stays late | On the request within 96 ms, from 1 timely run in 13 to a plan in 0.2 s |
| The origin tells of its own delivery | Starts on three of seven requests that seldom or never had one in time. Its broadcast is no such word, since it may crash. |
| Mending a start with forwarders | A start on one of ten requests that lacked links and had none, and committees with missing links that were 12% cheaper on another |
| Two more sets of inputs for a delivery's terms | None. Not kept. |
| One type for a node's signals that have different readers | 5% fewer lines, and slower re-checks. Not kept. |
| Leaving out rules that another implies | 3 to 15% fewer lines |

With one liar and a site, a share of 70% for the committees made prices 19% higher, so they get none there once there is a plan.

## Held-out requests

One searcher had 5 CPU seconds on each of three drawn requests for each fault model. A plan counts if each checker proved it in 6 s. The new build also had the first, untrained hooks of the policy.

| Faults | Proven plans, before and after | Price, where both had one | Times the bound |
|---|---|---|---|
| `byzantine:2`, `crash:3` | 3, 3 | -28% | 1.1 to 3.9 |
| `byzantine:2`, `crash:3,uniform` | 3, 3 | -29% | 2.1 to 3.0 |
| `byzantine:3` | 3, 3 | -26% | 2.0 to 2.6 |
| `byzantine:4` | 0, 3 | | 2.9 to 3.1 |
| `byzantine:2,crash:1` | 3, 3 | -18% | 2.1 to 2.4 |
| `byzantine:1,crash:2` | 3, 3 | -17% | 1.5 to 2.3 |
| Two liars and a site | 1, 3 | -35% | 3.4 to 7.0 |
| One liar and two sites | 1, 3 | -34% | 3.2 to 5.3 |
| A vendor that lies, and a crash; a liar, and a vendor that crashes | 6, 6 | 0%; +1% | 1.4 to 1.6 |
| One liar and `crash:1@site` | 3, 3 | +10%, all of it from one request | 1.5 to 3.6 |
| A vendor that lies, and a site | 1, 2 | +10% | 2.3 to 5.1 |

A cluster gains less than one searcher, since it gave the old search more time. These are the mean prices of `python -m benchmarks.dense_networks 3 4 5 6` on 32 cores, in three alternating runs:

| Sites | Faults | Bound | Before | After | Seconds before; after |
|---|---|---|---|---|---|
| 2+3+3+5+2 | Two liars and a site | 973 | 3723, none, 3548 | 2782, 2755, 2788 | 29 to over 30; 17 to 19 |
| 3+5+3+4 | `byzantine:2`, `crash:3` | 448 | 1287, 1465, 1269 | 913, 920, 918 | 8 to 9; 7 to 9 |
| 5+4+3+3 | `byzantine:3` | 949 | 1900, 1932, 1852 | 1548, 1556, 1549 | 8 to 10; 8 to 9 |
| 4+3+2+2 | `byzantine:2,crash:1` | 653 | 1376, 1410, 1446 | 1285, 1285, 1286 | 8; 7 to 8 |

That build met only 9, 10 and 9 of the 12 example networks' targets. `ring-15` was 23 to 196% over, and the two cases of `dual-hub-16` 3 to 10%. Simulated teams of six or eight did not show it. On the ring, the committees
put the first plan off by a quarter of a second, and the annealer's first good plan comes near the end of the default time. They now wait for the annealer's first run unless the faults are dense.

## The roofline

A count of ten inputs over 512 cases is about 50 vector operations, or 10 ns. An edit that gets past its price needs some 60 counts, and a replay about 200, so the floor is near 1 µs for such an edit.
It takes 2.5 µs with nine members. Four times the time gives only 3.5% lower prices, so I stopped there.

## What still fails

- The outline of a built start is still shipped. Committees found no start on a ring of four sites with two liars and a crash, or where a vendor lies beside a lost site, and they do not run against crashes alone.
- Four liars among 13 nodes with five missing links got no plan. Nor did some limits of four times the least delay. I do not know whether those have plans.
- With `byzantine:2` and `crash:3`, 50 seconds of the other searches can still be 10 to 15% cheaper.
