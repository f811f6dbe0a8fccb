# The search's figures before the crowds and the annealer

The figures for thresholds are of release 0.4.0. Those for networks are of a491700c.

## Reaching the records

`python -m benchmarks.search.records --cluster ADDRESS` asks for the budget and steps of each of the 32 protocols in `testbed/data/records`, with `--first`. Each run
had an empty ledger, an untrained policy and 32 workers on four of those machines. There were ten runs of each, and a run was stopped after 60 s.
The search's constants were fitted on most of these requests.

| Median wait for a proven answer | Records | Slowest run |
|---|---|---|
| 0.5 to 2 s | 22 | 4.5 s |
| 2.1 to 5.5 s | 5 | 14 s |
| 8.2 s | `crash:3,uniform`, 37@3 at n=7 | 38 s |
| **16 s** | `byzantine:2`, 45@4 at n=9 | **2 were stopped** |
| **23 s; 25 s** | `byzantine:2`, 40@7 at n=8; at n=7 | **2 and 1 were stopped** |
| **Over 60 s** | `byzantine:2`, 50@3 at n=9 | **6 were stopped** |

On 504 workers there are too few runs to say whether the target of 8 times sooner is met.

| Record | Each run on 504 workers | Times sooner than the median above |
|---|---|---|
| `byzantine:2`, 40@7 at n=7 | 2.1 s | 12 |
| `byzantine:2`, 45@4 at n=9 | 5.3 s | **3** |
| `crash:3,uniform`, 37@3 at n=7 | 0.8 and 2.2 s | 10 and **4** |

## The search

These are CPU seconds on 8-core AMD EPYC virtual machines with AVX-512, from no weights and no seeds. They include the checker's first verdict and leave out
start-up, the re-check and saving. Each command starts with `python -m benchmarks.search.sizes`.

`optima`, one search, to the lower bound at n=7 to 16 (100 runs each):

| Model | `crash:1` | `crash:2` | `crash:3` | `byzantine:1` |
|---|---|---|---|---|
| Median | 11 ms | 16 ms | 19 ms | 11 ms |
| Worst | 41 ms | 252 ms | 187 ms | 31 ms |

`early --seeds 24`, one search with no limit on steps, against the records in `testbed/data/records`. The search's constants were fitted on most of these requests.

| Request | Record | Median after 1 s | After 3 s | Within 8% after 3 s, of 24 |
|---|---|---|---|---|
| `byzantine:2`, n=7 | 40 | 44 | 43 | 13 |
| n=8 | 40 | 43 | 43 | 19 |
| n=9 | 45 | 50 | 47 | 21 |
| n=16 | 80 | 83 | 82 | 24 |
| `byzantine:1,crash:1`, n=9 | 36 | 38 | 37 | 23 |
| `byzantine:2` and `crash:3`, n=9 | 76 | 82 | 79 | 24 |
| `crash:3,uniform`, n=7, 8, 9 and 16 | 36, 40, 44, 72 | 37, 41, 45, 73 | 36.5, 40, 44, 72 | 24 each |

`reach --seeds 24` times one search to a budget near the best known, on 12 other requests. Ten take 0.03 to 1.9 CPU seconds,
and the others 8 and 19. [The journal](search-against-peers.md) compares an earlier state of the search with the C++ prototype that preceded it.

`python -m benchmarks.grid --drawn held-out --cap 3 --seeds 4` tries 80 shapes from n=4 to 32. For one search, a committee's or a ring's budget took a median of
0.05 s and a p99 of 0.66 s. With a limit on steps the p99 was 0.95 s.

### On a network

`python -m benchmarks.search.networks known` gives 32 simulated workers 9 CPU seconds each for all the origins of a network, at the delay of its best known plans. Both checkers prove every plan.
These mean prices are of release 0.6.0, from one seed on a busy machine. The target is 5% over the best known, and a whole cluster has not been timed.

| Network | Found | Best known before | With a tighter delay: found | Best known before |
|---|---|---|---|---|
| `pair-8` | 78, which is optimal | 78 | | |
| `vendors-12` | 87, which is optimal | 87 | | |
| `triangle-9` | 284 | 284 | 286 | 285 |
| `dual-hub-16` | 817 | 798 | 841 | 814 |
| `mesh-12-outage` | **563**, and **596** on a second seed | 522 | 622, and **632** on a second seed | 599 |
| `mesh-12` | **777** | 666 | 981 | 2,324 |
| `ring-15` | **687** | 501 | | |

Every origin of `hard-ring-16` had a plan within 0.5 CPU seconds in six runs of six, and so had every origin of 24 drawn networks, of which 12 were held out.
