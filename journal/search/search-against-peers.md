# The search against its prototype and the last release

CPU seconds an answer on 8-core AMD EPYC virtual machines, from `python -m benchmarks.search.sizes`.

`reach`, one search of at most 5 s, on requests that nothing was fitted on. Each budget is 4% above what 12 cores found in 7 s. The prototype is the C++ program that
preceded this search, untrained, from whichever of its two kinds of start did better. All three ran on the same machine, 48 times each (24 for 0.3.0; 16 and 8 at n=13).
"Over" means no answer.

| Request | Budget | Now | Prototype | 0.3.0 |
|---|---|---|---|---|
| `byzantine:2`, n=10 | 51 | 8.5 | 24 | over 120 |
| `byzantine:2`, n=13 | 68 | 1.1 | 1.8 | over 40 |
| `byzantine:2`, n=8, 4 steps | 46 | 3.3 | 2.6 | 59 |
| `byzantine:1,crash:1`, n=6 | 26 | 0.35 | 2.7 | over 120 |
| `byzantine:1,crash:2`, n=8 | 52 | 17 | over 240 | over 120 |
| `byzantine:1` and `crash:2,uniform`, n=7 | 31 | 0.66 | 1.1 | 1.6 |
| `byzantine:1` and `crash:3`, n=8 | 49 | 0.03 | 0.04 | 0.04 |
| `byzantine:1,crash:1,uniform`, n=7 | 34 | 2.0 | 240 | over 120 |
| `crash:3,uniform`, n=10, 3 steps | 52 | 0.49 | 6.9 | 0.91 |
| `crash:4,uniform`, n=9 | 67 | 5.6 | 24 | 1.7 |

The geometric mean is a fifth of the prototype's and about a twelfth of 0.3.0's, counting no answer as half of one. On two more requests the comparison did not finish in time.

`python -m benchmarks.grid --drawn held-out --cap 2 --seeds 1` tries 80 shapes from n=4 to 32, here on a busy 32-core AMD EPYC. A committee's or a ring's budget took a median of
0.06 s and a p99 of 0.6 to 0.8 s in two runs, against 0.06 s and 0.85 s for 0.3.0. With a limit on steps the p99 was 1.0 to 1.8 s, against 0.9 s.
