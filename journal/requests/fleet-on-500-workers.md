# Do 500 workers answer ten times sooner than 32?

## The question

A new tariff sends the whole fleet's requests at once. Do 500 workers answer the 400-group fleet, and the hardest budgets, at least ten times
sooner than 32? Earlier runs gave 3 to 12 times, on threshold budgets alone.

One machine cannot say. Stand-in workers show what the coordinator can schedule, but they do not search, prove or run live. So they cannot show
whether searches add up across machines, what real finds cost the ledger at that rate, or whether prices hold when a search is spread over many workers.

## The method

The smallest cluster that answers it has 63 worker machines of 8 cores. Five replicas, two coordinators and a machine for the learner and the client
are the same in both arms. The arm of 32 workers runs first on four worker machines, and the rest are added afterwards. Each run starts from an empty
ledger. `benchmarks.network_fleet --cluster` and `benchmarks.hardest` prove every answer again. One more run of the fleet has machines cut off and killed.

## The answer at 2fccb957: six to seven times

The machines were AMD EPYC virtual machines joined by tunnels, and their processors may differ by up to a factor of two. Each row is one run.
All 4,847 plans of each run were proved again, and all were right.

| Workers | The fleet takes | Mean price of the common designs | Of the one-offs |
|---|---|---|---|
| 32 | 219 s | 265 | 419 |
| 504 | 33 s | 260 | 418 |
| 504, with faults | 79 s | 225 | 410 |

That is 6.6 times. The work is about 7,000 CPU seconds, so 504 workers cannot take under 14 s. Stand-ins on one machine had predicted 30 to 40 s.

In the run with faults, the leader, the active coordinator and ten worker machines were cut off for 22 s. Meanwhile the new leader and two worker machines
lost power, and a third was destroyed. 399 groups were answered in about 30 s. The last one waited for two proofs that were stopped after 46 s.

The hardest budgets were asked with `--first`, three times on each cluster. The third time on 504 workers followed the faults, so it had 496.

| Request | Seconds on 32 workers | On 504 | Ratio of the medians |
|---|---|---|---|
| `byzantine:2` and `crash:3`, 70 at n=9 | 10.7, 40.2, not in 90 | 2.8, 3.0, 4.0 | 13 |
| `byzantine:1,crash:2`, 60 at n=10 | 8.4, 22.8, 31.5 | 5.2, 5.3, not in 30 | 4.3 |
| `byzantine:2,crash:1`, 111 at n=15 | 4.5, 4.7, 40.4 | 1.9, 1.9, 4.1 | 2.5 |
| `byzantine:3`, 113 at n=13 | 4.4, 5.7, 16.4 | 2.9, 3.4, 4.2 | 1.7 |
| `byzantine:4`, 202 at n=16 | 19.3, 27.6, 30.8 | 3.8, 5.5, 7.7 | 5.0 |

A start and a proof take about a second on any cluster, and one descent takes a second or two on one core. So a budget that 32 workers meet in five seconds cannot
come ten times sooner. Our first choice of budgets was too easy for that reason: 32 workers met four of the five in under 4 s.

## What the run showed besides

Half of the fleet has one of five common designs. Asked alone, those cost about 204, so the calm runs were 28% dearer for half of the fleet. A search that
two hundred groups waited for got no more CPU time than a one-off's. The faults lowered the price, probably because they made some searches run twice.
[A search's effort now grows with its groups](effort-on-networks.md), which gave 225 on 32 cores.
