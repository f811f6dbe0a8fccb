# 0.3.0 against 0.4.0, side by side

7a4463d and the new code ran alternately on one 32-core AMD EPYC virtual machine, three times each, on seeds that nothing was tuned on.
The first six rows are fcca190 (seeds 7101 to 7103), and the others c9f3cc0 (7201 to 7203). Both versions ran the same benchmark files
and the same inventory. Every answer was proved again, and none was wrong.

| What | 7a4463d | New |
|---|---|---|
| `settled`, worst wait (8 and 60 requests) | 10.1 to 10.6 s | 0.44 to 0.46 s |
| `open`, worst wait; worst cost over the record (8 and 24 requests) | 11.1 to 11.2 s; 9.1 to 10% | 3.7 to 4.8 s; 5.1 to 8.5% |
| `burst`, p99; median cost over the record; answers dearer than an earlier one | 19.3 to 20.5 s; 1.4 to 7.5%; 7 of 600 | 4.1 to 4.5 s; 1.4 to 10%; none |
| `first`, median; p99; median cost over the record | 34 to 37 ms; 62 to 87 ms; 33 to 46% | **49 to 55 ms; 97 to 106 ms**; 0% |
| `hits`, a second; p99 | 940 to 1,470; 64 to 110 ms | 3,550 to 4,010; 24 to 28 ms |
| The example fleet; its worst group over the record | 20.6 to 22.5 s; 35% | **58.5 to 59.8 s**; 2.8, 2.8 and 5.0% |
| `mix --seconds 30`, p99 of loose requests | 24.2 s | 4.1, 4.4 and 8.5 s |
| The same, of those with a protocol; of all | 48.8 s; at least 120 s | 13.8 to 18.1 s; 22.0 to 23.5 s |
| `rbfoundry check`, CPU: the slowest record; the median; all 36 | 40 to 43 s; 0.33 s; 163 to 173 s | 1.55 to 1.65 s; 0.29 to 0.32 s; 14 to 16 s |
| `run_live` at n=16, wall; CPU | 1.25 to 1.48 s; 3.9 to 5.3 s | 0.32 to 0.50 s; 1.65 to 2.07 s |
| `rbfoundry live` at n=16, wall; CPU | 1.47 to 1.83 s; 3.9 to 5.9 s | 0.55 to 0.66 s; 1.76 to 1.93 s |

Two things got slower, and both give cheaper protocols for it: the fleet and `--first`. A burst is quicker, but its answers are no cheaper.

The old release ran `settled`, `open` and the checks twice, and the mix once. That mix was stopped after 220 s with 69 of its 511
requests unanswered, so its figures other than the loose one cover only the answered requests.

The host was busier during the second set. The new code's runs waited 200 to 320 CPU seconds for it, against 1 to 19 in the first
set, and the old mix 385. There, one burst of c9f3cc0 had a p99 of 6.7 s, and live runs missed their target of 1.5 CPU seconds.
These runs cannot tell the host's share from the code's.

One run of `benchmarks.fleet --groups 20` printed its costs and then ended without the rollout's result or an error, probably at the
120 s that it was allowed. A separate run with no such limit wrote all the folders, and started 20 groups from them. The Baseline commit was not timed.

## Again, with the faster search, proofs and live runs

The method and the kind of machine are the same: three alternating runs, with the new commit's `benchmarks/mixes.py` under both releases. The seeds were
9101 to 9103 for 8704235, which ran alone, 9201 to 9203 for 28ece43, and 9301 to 9303 for 25eff8b. Only the last has the final changes to the live run.
Every run is listed, in order. Every answer was proved again, and none was wrong. Bold is a missed target, or slower than 0.3.0.

| What | 7a4463d (0.3.0) | New | Commit |
|---|---|---|---|
| `tight`, worst wait (9 requests begun, and 54) | No protocol after its 120 s, in every run | 3.28, 1.72, 2.46 s; all met | 25eff8b |
| The nine tight requests that both were asked | 3 met in 10.0 to 10.3 s, 3 `none-found`, 3 stopped after a minute or so | All met, in 0.27 to 1.15 s | 25eff8b |
| `settled`, worst wait (12 and 60 requests) | 10.6, 10.1, 10.1 s | 0.30, 0.30, 0.28 s | 25eff8b |
| `burst`, p99 | 23.1, 19.1, 19.1 s | **5.28**, 4.13, 4.90 s | 25eff8b |
| Its worst cost over the record; answers dearer than an earlier one | 35, 28, 35%; 1 of 600 | 10, 10.5, 10%; none | 25eff8b |
| The example fleet; its worst group | Not run | 55.0, 53.1, 53.1 s; **5.0%** each time | 25eff8b |
| `open`, worst wait (12 and 24 requests) | 11.4, 10.4, 10.8 s | 3.30, 3.53, 3.60 s | 28ece43 |
| Its worst cost over the record | 7.7, 22.5, 22.0% | 1.9, 2.5, 1.3% | 28ece43 |
| `open --unseen`, worst wait | Not run | 3.74, 3.77, 3.72 s | 28ece43 |
| `burst --unseen`, p99 | Not run | **6.61**, 4.44, **5.04** s | 28ece43 |
| `mix`, p99 of loose requests; of those with a protocol | Not run | 2.07, 2.66, 2.70 s; 2.07, 7.95, 3.04 s | 28ece43 |
| Of all; of an open budget again | Not run | 24.1, 24.1, 23.9 s; 24, 20, 28 ms | 28ece43 |
| `faults`, p99 of loose requests, and of those with a protocol | Not run | 2.22, 3.39, 2.77 s | 28ece43 |
| Of all; of an open budget again | Not run | 24.7, 25.0, 24.0 s; 28, 32, 13 ms | 28ece43 |
| `first`, median; p99 | 45, 36, 33 ms; 101, 93, 70 ms | **53, 49, 51 ms**; 97, **120, 92** ms | 28ece43 |
| Its median cost over the record | 25, 36, 18% | 0% | 28ece43 |
| `hits`, a second; p99 | 1,411, 1,538, 1,189; 67, 70, 108 ms | **4,170, 4,642, 4,321**; 23, 21, 21 ms | 28ece43 |
| The example fleet; its worst group | Not run | **60.4**, 59.5, 59.0 s; **5.0%** each time | 8704235 |
| `open`, worst wait; worst cost | Not run | 3.62, 3.70, 3.80 s; 2.5, 5.0, 1.5% | 8704235 |

The old release waits 10 s for every request and 120 s for a miss. So it got 4 samples of `settled` and `open` a run, and no mix, fleet or unseen models.
Its `tight` was stopped after 200 s each time, with four, two and three of its six requests begun. It has no p99, only the waits above.

The CPU seconds that each run waited for the host, out of 1,600 to 7,400 used:

| Set | 7a4463d | New |
|---|---|---|
| 8704235 | | 319, 113, 90 |
| 28ece43 | 209, 23, 1 | 91, 18, 25 |
| 25eff8b | 337, 9, 2 | 2, 2, 1 |

The fleet's 6 s gain between the first set and the last may come from the quieter host or from the live run, and these runs cannot tell which. Its cost missed
the target in all six, with 42 messages for `byzantine:2` at n=7 or 8. The plain burst's 5.28 s came on a quiet host, so the host does not explain it.
Against the first comparison, a burst's worst answer is much cheaper (it was 20 to 32% over the record), but its p99 is no better (it was 4.1 to 4.5 s).

`tight` flatters one case. For two models above n=9, its record is 76 with listeners added, which the fleet beat by 7 to 14%. That concerns 8 of the 54 requests.
Only two requests fell on `byzantine:2` at n=7 or 8, neither at the record itself, and one of them was the slowest of all. The records there take tens of seconds.

### The Baseline commit

d739433, with its `up` [patched as before](baseline.md#against-the-baseline), alternated with 25eff8b on `tight --samples 3`, which asks six requests. The seeds were 9401 to 9403,
the host was quiet, and each run was stopped after 75 s. The Baseline met three requests, all at an easy optimum, in 10.7 to 11.0 s. In each run it then came to
`byzantine:1,crash:1`, and had no answer after the 50 to 75 s that were left. The new code met the three unanswered ones in 0.7 to 1.4 s, and all 18, with worst waits of 1.38, 1.38 and 2.02 s.

## 0.5.0 against 0.6.0

b61f0fd (0.5.0) and 1920918 (0.6.0) took turns on a 32-core AMD EPYC virtual machine that ran nothing else, three times each and with no warm-up. Both ran the new commit's `benchmarks/mixes.py`, with
`tight settled --samples 10` and then `open burst --samples 6`, on seeds 14401 to 14403. Every run is listed, in order. Bold is a missed target, or worse than 0.5.0 on the same seed.
Of each release's 696 answers, none was wrong, dearer than an earlier one, or a protocol without a confirmed live run.

| What | 0.5.0 | 0.6.0 |
|---|---|---|
| `tight`, median of 12 | 0.934, 0.961, 1.05 s | **1.11**, 0.916, 0.973 s |
| Its worst wait | 2.10, 2.38, 2.16 s | **2.57, 2.48, 2.47** s |
| Its worst cost over the record | 7.5, 7.5, 0% | 0, 7.5, **1.7**% |
| `settled`, median of 12 | 0.269, 0.297, 0.299 s | **0.312, 0.309, 0.302** s |
| Its worst wait | 0.447, 0.338, 0.375 s | **0.475, 0.375, 0.414** s |
| Its worst cost over the optimum | 0, 0, 0% | 0, 0, 0% |
| `open`, median of 8 | 1.88, 1.91, 1.98 s | **1.94**, 1.89, 1.89 s |
| Its worst wait | 3.81, 3.84, 3.55 s | 3.59, 3.79, 3.25 s |
| Its worst cost over the record | 0, 1.5, 0% | **1.6**, 0, 0% |
| `burst`, median of 200 | 2.21, 3.18, 3.49 s | 1.72, 2.82, 3.44 s |
| Its p99, with a target of 5 s | **6.63, 5.96, 5.60** s | **5.21, 5.26, 5.12** s |
| Its median cost over the record | 0, 0, 2.8% | 0, 0, 0% |
| Its worst cost over the record | 15.0, 10.0, 11.1% | 12.5, **18.4, 18.4**% |
| CPU seconds that the run waited for the host | 42, 9, 2 | 52, 14, 6 |
| CPU seconds used, which for 0.6.0 include the next table | 1,048; 1,031; 1,057 | 2,819; 3,475; 2,764 |

The burst is quicker on every seed, and still misses its target. Both of its answers at 18.4% were for `byzantine:2` with `crash:3` at n=9. The worst waits of `tight` and `settled` are longer on every seed,
by 0.1 to 0.5 s and by about 35 ms. Release 0.5.0 had a burst p99 of 4.1 to 5.5 s in [its own runs](figures-of-earlier-releases.md#waiting-for-an-answer), so only runs that took turns compare closely.

Each run of 0.6.0 went on to other benchmarks, which 0.5.0 did not run.

| Run | What | Result |
|---|---|---|
| 1 | `benchmarks.network_targets`: `pair-8`; `vendors-12` | 78 in 1.3 s; 87 in 1.4 s |
| | `triangle-9`, at its two delays | 289 in 6.9 s; 290 in 6.8 s |
| | `mesh-12` | 647 in 6.9 s; 702 in 7.1 s |
| | `mesh-12-outage` | 523 in 6.9 s; 563 in 7.1 s |
| | `dual-hub-16` | 817 in 7.6 s; 824 in 7.7 s |
| | `ring-15`; `hard-ring-16` | **559** in 7.8 s; **1,004** in 7.7 s |
| 2 | `benchmarks.search_targets records --runs 6`: `byzantine:2`, 38 at n=7 | 2.24, 2.42, 2.47, 2.48, 2.59, 2.75 s |
| | 40 in 4 steps at n=7 | 1.38, 1.45, 1.47, 1.55, 1.56, 1.70 s |
| | 44 at n=9 | 1.89, 1.97, 2.79, 2.83, 3.19, 3.82 s |
| | 78 at n=16 | 2.00, 2.99, 3.09, 3.23, 7.73, 7.80 s |
| | With `crash:3`, 73 at n=9 | 2.21, 2.56, 4.38, 6.12, 6.91, 7.21 s |
| | With `crash:3`, 89 at n=13 | 1.54, 1.76, 1.90, 2.15, 2.26, 2.63 s |
| 3 | `benchmarks.fleet` | 389 of 389 confirmed in 56.0 s, at worst 2.5% over the record |
| | `live_cost.py --runs 4`, as a command, for the three protocols at n=16 | 0.51, 0.49, 0.53 s; **1.91, 1.96, 1.93** CPU s |
| | At n=7, as a command and as a call | 0.44 s and 0.91 CPU s; 0.20 s and 0.64 CPU s |

The records' waits are sorted, and the output for live calls at n=16 was not kept. In 0.4.0 the live command at n=16 took 1.39 to 1.44 CPU seconds.
`hard-ring-16` had cost 464 in the manual's earlier run, and [454 to 462](../search/policy-on-networks.md) in three more. The benchmark has no price for it, and so calls 1,004 met. The cause was not examined.
An early build of 0.6.0 had met the budget of 73 in time in 1 run of 12, and 7fefff65 in 7 of 9.

## 0.7.0 against 0.8.0

da520680 (0.7.0) and 83eebb36 took turns on a 32-core AMD EPYC virtual machine without AVX-512 that ran nothing else, three times each and with no warm-up. Both ran the new commit's benchmarks.
The two fleets of `benchmarks.network_fleet --seed 7` were written once. Nothing was tuned on that seed, but half of any fleet's groups have the example networks. Then came `mixes.py burst tight --samples 10`, on seeds 16701 to 16703.
Every run is listed, in order. Bold is a missed target, or worse than 0.7.0 in the same turn.

| What | 0.7.0 | 83eebb36 |
|---|---|---|
| 400 groups, with a target of 45 s | 224.4, 231.9, 226.4 s | **79.6, 60.0, 58.0** s |
| Its largest worker process, MiB | 265, 319, 259 | **302, 332, 337** |
| A worker with its live nodes and children | 571, 587, 643 | 340, 292, 285 |
| Any other process | 268, 270, 274 | 168, 158, 158 |
| Price over the lower bound: common designs; one-offs | 1.261; 1.490, in the first run | **1.265, 1.267, 1.264**; 1.423, 1.422, 1.422 |
| `--few-liars`, with a target of 20 s | 136.8, 132.4, 128.4 s | **33.0, 34.8, 32.3** s |
| Its largest worker process, MiB | 221, 213, 234 | **285, 294, 315** |
| A worker with its live nodes and children | 197, 194, 209 | **233, 284, 262** |
| Any other process | 209, 198, 201 | 128, 126, 130 |
| Price over the lower bound: common designs; one-offs | 1.170; 1.235, in the first run | 1.166, 1.165, 1.164; 1.213, 1.213, 1.212 |
| `burst`, median of 200 | 2.40, 2.37, 2.26 s | 2.33, 2.04, **2.59** s |
| Its p99, with a target of 3.5 s | 5.46, 5.75, 5.11 s | **4.94, 5.12, 5.05** s |
| Its worst cost over the record | 12.5, 5.0, 10.0% | 10.0, **12.5**, 10.0% |
| `tight`, median of 12 | 1.12, 0.93, 1.07 s | **1.18**, 0.90, 0.79 s |
| Its worst wait, with a target of 1.5 s | 2.51, 2.76, 2.65 s | **2.61, 3.02, 2.46** s |
| CPU seconds that the turn waited for the host | 38, 4, 3 | 8, 1, 1 |
| CPU seconds used, with the proving again | 12,294; 11,440; 11,147 | 4,336; 3,920; 3,831 |

In every run, all 400 groups had plans that passed their live run. All 4,831 plans of each fleet were proved again in every new run, and in the first old one. Of each release's 636 other answers, none was wrong,
more expensive than an earlier one, or without a passed live run.

By the medians, both fleets are about four times as quick (3.8 and 4.0). The first new run took a third longer than the others. The host does not explain that, and the cause was not examined. Tight requests have not gained.

Each run's prices were compared with those of every old run before it. A cell has the geometric mean of the groups' ratios, the number of groups that are over 5% more expensive, and the worst ratio. No group lost its plans.

| Run | Against old run | Default | `--few-liars` |
|---|---|---|---|
| New 1 | 1 | 0.979; 2; 1.06 | 0.990; 0; 1.05 |
| New 2 | 1 | 0.980; 2; 1.07 | 0.989; 0; 1.05 |
| | 2 | 0.976; 2; 1.07 | 0.990; 0; 1.05 |
| New 3 | 1 | 0.978; 2; 1.07 | 0.989; 0; 1.03 |
| | 2 | 0.975; 4; 1.07 | 0.989; 0; 1.03 |
| | 3 | 0.979; 2; 1.06 | 0.991; 0; 1.05 |
| Old 2 | 1 | 1.003; 31; 1.99 | 0.999; 9; 1.45 |
| Old 3 | 1 | 1.000; 16; 1.55 | 0.998; 9; 1.66 |
| | 2 | 0.997; 10; 1.57 | 0.999; 6; 1.65 |

So the targets for prices are met, and 0.7.0 does not meet the second of them against itself.

## The baseline against 0.8.0

d739433 and 0153794a took turns on the same kind of machine, three times each. The requests are the five loose ones that `benchmarks.releases` draws with `--seed 16801`, which no tuning had used. Every answer was proved again.
Its tight request, 75 messages for `byzantine:2` at n=15, was left out, since a miss takes the baseline 120 s. Between 83eebb36 and 0153794a, only the controllers and the sharded checks changed their behaviour.

| Request | Baseline: messages | Seconds | 0153794a: messages | Seconds |
|---|---|---|---|---|
| n=8, `crash:3` | 28, 28, 28 | 11.5, 11.4, 11.4 | 28, 28, 28 | 1.0, 0.9, 0.9 |
| n=12, `byzantine:1,crash:1` | 54, 53, 53 | 11.6, 11.6, 11.6 | 48, 48, 48 | 2.6, 2.5, 2.7 |
| n=15, `byzantine:2` | 82, 82, 79 | 11.7, 11.6, 11.6 | 74, 74, 73 | 2.3, 2.2, 2.2 |
| n=14, `byzantine:2` and `crash:3` | 115, 114, 110 | 11.7, 11.5, 11.5 | 95, 95, 95 | 3.6, 3.9, 3.6 |
| n=13, `byzantine:3` | 139, 139, 137 | 11.6, 11.6, 11.5 | 115, 119, 113 | 4.4, 4.3, 4.2 |

The three rounds waited 28, 2 and 2 CPU seconds for the host. The baseline always searches for 10 s, so much of the gain in time comes from knowing when to stop.

Between those rounds, 0153794a ran other benchmarks alone, once each. Bold is a missed target.

| Benchmark | What | Result |
|---|---|---|
| `network_targets`, with targets of 5% and 3 s | `pair-8`; `vendors-12` | 78 in 1.3 s; 87 in 1.5 s |
| | `triangle-9`, at its two delays | 295 (+3.9%) in 3.0 s; 296 (+3.9%) in 2.5 s |
| | `mesh-12` | 671 (+0.8%) in 2.7 s; 723 (-68.9%) in **4.6** s |
| | `mesh-12-outage` | 533 (+2.1%) in 2.9 s; 564 (-5.8%) in **3.6** s |
| | `dual-hub-16` | 802 (+0.5%) in **4.6** s; 838 (+3.0%) in **4.3** s |
| | `ring-15`; `hard-ring-16` | **531 (+6.0%)** in **4.9** s; 470 in **4.4** s |
| `mixes.py settled open --samples 8 --seed 16802` | Median and worst of `settled`; of `open` | 0.36 and 0.48 s; 1.86 and 3.39 s. None was over its record |
| `controller/targets.py --seconds 8 --seed 16803` | `loopback`: median, p99, worst | 11.0, **22.8**, 44.7 ms |
| | `sites` | 35.9, 66.5, 103.9 ms |
| | `spam` | 13.7, 35.7, 59.1 ms |
| | `files` | 25.8, 91.4, 116.7 ms, with 80 MiB in the largest member |
| | `rate` | 30,521 a second |
| `fleet` | The example fleet | 389 of 389 passed in 55.5 s, and none was over its record |
| `search_targets records --runs 1` | `byzantine:2`: 38 at n=7; 40 in 4 steps; 44 at n=9; 78 at n=16 | 2.32; 1.24; 2.42; 4.63 s |
| | With `crash:3`: 73 at n=9; 89 at n=13 | 2.07; 2.12 s |

An earlier run of `network_targets`, at 43e294fa, took 1.7 to 7.5 s, and `ring-15` was 6.2% over. The controllers' `idle` and `lone`, and `live_cost.py`, were not run.
