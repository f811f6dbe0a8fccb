# The baseline

Commit `d7394337711bd60e15c1dcbbe00dc9007bc8215c` is the first at which the whole main job works. Later versions are timed
against it. These figures are one run of `benchmarks/run` in a fresh clone, on 32 cores (AMD EPYC) that were shared with other
work (load average 45), so they are pessimistic.

| Request, from an empty folder | Wait, with the default 10 s search and the live run | Front (messages@steps) |
|---|---|---|
| n=7, `byzantine:2`, budget 90 | 12.2 s | 51@4, 56@3 |
| n=16, `byzantine:2`, budget 240 | 12.4 s | 87@5, 91@3, 111@2 |
| n=16, `crash:3`, budget 100 | 12.9 s | 60@1 |

| Checker, one core | Figure |
|---|---|
| Bracha, `byzantine:2`, n=7 and n=16 | 0.41 ms and 0.56 ms (medians) |
| Bracha n=12 with `--reduce order`, 3,963,975 states | 1.48 to 1.90 million states a second |
| Spin on its Bracha model at n=16, 1,217,800 states, same run | 0.30 to 0.41 million states a second |
| All 945 known answers | right, 1.3 s in all |

The baseline is not a straw man. The checker's reductions and the search's native screens were designed in from the
start, so it already beats several records.

## Against the baseline

The two commits were timed alternately, three runs each, on an otherwise idle machine with 32 AMD EPYC cores. Both ran the later commit's
`benchmarks/interfaces/waits.py`, with `--seed 7141`, which no tuning had used. Every answer was proved again, and all were right. `cold` and `idle`
timed commit `baab81b`. The rest timed `d625aa9`, whose client leaves a frozen coordinator sooner.

**The baseline was patched.** Its `up` fails on its own readiness call, so it was built after
`sed -i s/limit=0/limit=1/ src/rbfoundry/cli/commands/cluster/up.py`. `faults` was not run on it.

| Scenario | Figure | Baseline | Later | Result |
|---|---|---|---|---|
| `cold --samples 50` | Median, s | 0.94, 0.85, 0.88 | 0.49, 0.58, 0.55 | 1.6 times as fast |
| | Worst, s | 1.35, 1.15, 1.16 | 0.77, 0.87, 0.82 | 1.4 times as fast |
| `idle --samples 30` | Median, s | 0.10, 0.10, 0.11 | 0.14, 0.15, 0.13 | **Slower**, by about 40 ms |
| | Worst, s | 0.20, 0.29, 0.20 | 0.30, 0.28, 0.25 | No gain; slower in two pairs |
| `load` | Median, s | 0.38, 0.32, 0.29 | 0.34, 0.32, 0.36 | No gain |
| | p99, s | 1.82, 0.79, 1.04 | 1.15, 0.72, 0.93 | Lower in each pair, but within the spread: no clear gain |
| | Checks repeated, % | 15.5, 11.8, 12.1 | 4.7, 7.8, 5.1 | Under half |
| `hits` | p99, ms | 9.1, 9.3, 6.7 | 8.6, 7.8, 9.9 | No gain |
| `rate --rate-seconds 6` | Distinct verdicts a minute | 51,200, 62,600, 60,900 | 140,700, 145,100, 141,900 | 2.3 times as many |
| | Checks repeated, % | 21.9, 21.3, 20.6 | 1.5, 1.0, 1.1 | A nineteenth |
| | Candidates a second, millions | 2.62, 3.14, 3.04 | 2.64, 2.74, 2.83 | No gain; fewer in two pairs |
| `faults` | p99, s | Not run | 2.06, 1.96, 2.06 | |

Ratios are of the middle runs. The host's other tenants took most time from the baseline's first `cold` run and from the first `load` pair.

So the first-time wait gained at start-up and exit, and not on a running cluster. The loss in `idle` is not explained. One guess was that the request,
sent 0.3 s after `up` returns, comes before all workers have joined, since they now start one by one ([start-up](../serving/start-up.md)). With that pause
changed to 1.5 s and 15 samples a run, the median was still slower: 0.11, 0.11 and 0.10 s at the baseline, and 0.13, 0.14 and 0.12 s later.
So the guess explains part of it at most. The worst waits were lower there: 0.34, 0.23 and 0.21 s, against 0.16, 0.20 and 0.21 s.

Ten samples of the tuning seed had flattered the tail. They gave a worst wait of 0.59 to 0.76 s for `cold` and 0.15 to 0.19 s for `idle`, and showed no loss.

A new seed only draws again from the same 50 tight requests, so `untuned` adds 27 others. It was not run on the baseline.
Twenty-five took at most 1.9 s, but `byzantine:1,crash:1` took 10.8, 7.4 and 3.8 s at n=12, and 9.6, 4.2 and 6.2 s at n=16. The headline
does not hold for tight budgets under that model.

## Against the first release

Release `429ed82` and commits `993abf8` and `e5f0d7d`, alternately on the same kind of machine, with `--seed 9203`. The search, the ledger and
[the request's path](../requests/request-path.md) all changed between them. The host's other tenants took much time from all but the `cold` and 4-core rows.

| Scenario | Figure | Release | Later |
|---|---|---|---|
| `cold --samples 50` | Median, s | 0.53, 0.57, 0.48 | 0.47, 0.43, 0.40 |
| | Worst, s | 0.84, 0.79, 0.73 | 0.56, 0.60, 0.46 |
| `idle --samples 10` | Median, s | 0.16, 0.12, 0.11 | 0.056, 0.052, 0.061 |
| | Worst, s | 0.25, 0.22, 0.20 | 0.094, 0.097, 0.091 |
| `load` | p99, s | 1.30, 1.02, 0.89 | 0.66, 0.49, 0.78 |
| | Checks repeated, % | 8.5, 5.8, 7.0 | 6.1, 8.9, 7.7: **no gain** |
| `faults` | p99, s | 2.89, 2.28, 2.23 | 1.27, 1.21, 1.29 |
| `pauses` | p99, s | 4.55, 4.11, 3.91 | 1.20, 1.24, 1.27 |
| `load` on 4 cores | p99, s | 4.4, 7.3, 5.6 | 1.7, 2.1, 1.6 |
| `rate --rate-seconds 4` | Thousands of verdicts a minute | 103, 94, 113 | 111, 109, 109: no clear gain |
| | Candidates a second, millions | 2.07, 2.10, 2.22 | 1.31, 1.39, 1.33: **fewer** |

Dropping the winner's second check had halved the burst's repeats. They came back as the search got faster: a burst now makes far fewer checks,
and in traced bursts the largest group of repeats was workers reaching the same winner.

## Against the baseline again

The baseline, with its `up` corrected, and commit `3f0adc9`, alternately, with `cold load --samples 50 --seed 5581`. Every answer was proved again.
The baseline's runs waited more for the host's cores: 12 to 36 s in all, against 0 to 6.

| Scenario | Figure | Baseline | Later |
|---|---|---|---|
| `cold` | Median, s | 0.93, 0.90, 0.88 | 0.48, 0.50, 0.36 |
| | Worst, s | 1.19, 1.06, 1.21 | 0.53, 0.57, 0.43 |
| `load` | Median, s | 0.33, 0.41, 0.26 | 0.36, 0.29, 0.23: no clear gain |
| | p99, s | 1.46, 1.12, 1.17 | 0.58, 0.43, 0.40 |
| | Thousands of verdicts a minute | 45, 47, 44 | 53, 41, 64 |
| | Checks repeated, % | 10.3, 12.3, 13.7 | 7.5, 9.6, 9.5 |

## Version 0.3.0

Commit `26cbba8`, alternately with the patched baseline (three runs, seed 61417) and with 0.2.0 (four runs, seed 61403), on a quiet 32-core machine.
No tuning had used either seed, and every answer was right. `cold` and `idle` have 12 samples a run, so their p99 is the worst.

| p99, s | Baseline | 0.3.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| `cold` | 1.14, 0.95, 0.90 | 0.43, 0.41, 0.37 | 0.51, 0.55, 0.47, 0.52 | 0.40, 0.42, 0.44, 0.44 |
| `idle` | 0.17, 0.17, 0.17 | 0.086, 0.086, 0.090 | 0.099, 0.082, 0.068, 0.066 | 0.084, 0.084, 0.090, 0.077 |
| `load` | 1.62, 0.78, 1.48 | 0.24, 0.26, 0.30 | 0.49, 0.43, 0.39, 0.46 | 0.27, 0.27, 0.26, 0.25 |
| `load` on 4 cores | | | 2.12, 1.65, 1.53, 1.82 | 0.72, 0.48, 1.05, 0.55 |
| `faults` | | | 1.01, 1.01, 0.92, 1.00 | 0.74, 0.66, 0.68, 0.66 |
| `pauses` | | | 1.05, 1.04, 0.91, 0.95 | 1.16, 0.81, 0.86, 0.86 |

Against the baseline, `rate` went from 52,000 to 61,000 verdicts a minute to 117,000 to 142,000, and its repeats from 19 to 22% to under 0.5%.
It tries a quarter fewer candidates a second. Against 0.2.0, `idle` has not gained and was slower in three pairs of four, and the burst on four cores saves
4,700 to 7,100 verdicts a minute where it saved 7,800 to 11,700.

## Release 0.6.0 against the baseline

The baseline and e44f100d ran alternately on an idle 32-core AMD EPYC machine, three times each. The requests are the five loose ones that `benchmarks.releases` draws with `--seed 4401`, which no tuning had used.
Each is one `rbfoundry search` with default options from an empty folder. Every answer was proved again. The baseline needed no patch for this.

| Request | Baseline: messages | Seconds | 0.6.0: messages | Seconds |
|---|---|---|---|---|
| n=14, `crash:3` | 52, 52, 52 | 12.1, 11.5, 11.5 | 52, 52, 52 | 0.9, 1.0, 0.9 |
| n=9, `byzantine:1,crash:1` | 42, 41, 42 | 11.7, 11.6, 11.6 | 36, 36, 36 | 2.7, 2.8, 2.7 |
| n=8, `byzantine:2` | 45, 45, 45 | 11.7, 11.6, 11.6 | 42, 41, 42 | 3.2, 3.1, 3.2 |
| n=13, `byzantine:2` and `crash:3` | 108, 111, 103 | 11.9, 11.7, 11.7 | 89, 89, 88 | 3.8, 3.5, 3.5 |
| n=14, `byzantine:3` | 144, 151, 146 | 11.6, 11.6, 11.6 | 124, 119, 121 | 4.2, 4.1, 4.2 |

The baseline always searches for 10 s, so much of the gain in time comes from knowing when to stop. The benchmark's tight request was left out, because in a trial with two workers the baseline spent 120 s on it and found nothing.
