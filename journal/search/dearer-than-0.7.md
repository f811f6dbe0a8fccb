# Origins that are dearer than in 0.7.0

## The problem

On 500 fresh draws, at most 1 origin in 100 may be over 5% dearer than the worse of two runs of 0.7.0, and none may lose its plan. `benchmarks/prices.py` measured that at 28359c6f, on 32 quiet cores.

| First of 167 draws | Origins | Over 5% dearer | Mean price over 0.7.0's | Seconds | 0.7.0's seconds |
|---|--:|--:|--:|--:|--:|
| 900000 | 2,244 | 52 | 0.955 | 62 | 156, 139 |
| 900167 | 2,185 | 88 | 0.955 | 65 | 168, 167 |
| 900334 | 2,190 | 60 | 0.946 | 35 | 137, 138 |

That is 3.0%, and no plan was lost. All tuning used the 25 worst of those groups.

## Causes

Each of 0.7.0's plans was read as a wiring, to see whether today's annealer can express it, and the runs of today's searches were traced.

- **Most searches stopped after two or three repairs.** An origin's patience followed its share of one group, and shrank again for mild faults and near the lower bound. On a chain of seven pairs that left 40 to 90 steps, and the first shapes there differ by a tenth.
  On a ring of eight pairs, a search ended at the construction's price of 2,161 while its siblings had 780 to 1,000.
- **It seldom started afresh.** A repair keeps its shape's voters. If every repair succeeds at a poor price, fresh starts had odds of 0.03, and a line's further runs were too cool to leave its basin.
- **[The origin could not relay](../bugs/origin-never-relays.md)** under uniform crashes, or beside a liar. That was the only kind of plan found that no seed could reach.
- **The library had few shapes for many small sites,** which training seldom draws.

## Each change by itself

One searcher went through the origins of 17 of those groups in turn, with its earlier plans as starts. The reference is the worse of two searchers of 0.7.0, with 2 CPU seconds for each origin.
Each row is one seed for 220 origins, and adds to the row before unless it says otherwise. Alike origins share a search, so a difference of five origins means little. The machine was busy, and CPU times vary by a quarter.

| Change | Over 5% dearer | Mean price | CPU seconds an origin |
|---|--:|--:|--:|
| 28359c6f, as the mean of two seeds | 65 | 0.998 | 0.17 |
| Four times the patience | 39 | 0.979 | 0.27 |
| Odds of 0.4 for fresh starts and 0.3 for other voters | 35 | 0.979 | 0.28 |
| In place of both: a least effort that ignores the share and the faults, and odds of 0.25 and 0.2 | 22 | 0.975 | 0.38 |
| Warmer and longer runs | 17 | 0.974 | 0.47 |
| About 1.6 times that effort, with runs a little less warm and long | 13 | 0.966 | 0.54 |
| The origin relays | 9 | 0.956 | 0.58 |
| 175 new shapes | 9 | 0.956 | 0.60 |

The least effort grows with the square of the nodes, so small groups cost little more than before.

## What did not help

- **The new shapes gained nothing that could be measured here.** They came from `benchmarks.search.hard_shapes --small-sites`, on draws 700000 to 701326 and 702000 to 704195, in about 30 CPU-minutes.
  Those draws share a generator with a fifth of the comparison's groups, though no numbers. They stay, since each beat a brief search of its own request, and the measurement below includes them.
- **Committees under vendors' faults.** 0.7.0's plans there did not read as wirings, so I took them for committees. Fresh committees cost 1.3 to 2.3 times as much as the wirings, and longer searches closed the gap.

## Fresh draws

This was run once, after the tuning, at 645ed582 on 32 quiet cores.

| First of 167 draws | Origins | Over 5% dearer | Mean price over 0.7.0's | Seconds | 0.7.0's seconds |
|---|--:|--:|--:|--:|--:|
| 910000 | 2,181 | 15 | 0.943 | 74 | 159, 155 |
| 910167 | 2,217 | 15 | 0.929 | 77 | 138, 138 |
| 910334 | 2,215 | 8 | 0.940 | 61 | 157, 152 |

**That is 38 of 6,613, or 0.57%, and no plan was lost, so the target is met.** A further 155 origins have a plan that had none in 0.7.0.

It cost time. The three parts took 212 s, against 162 s for the earlier draws, which 0.7.0 found about as hard. That build also has the other changes since 28359c6f.
A lone request's searches are longer too, within their limit of 2.5 CPU seconds on a cluster with idle workers. Its wait was not measured again.

## What is left

Three groups are over 10% dearer at some origins, by up to 1.49, 1.33 and 1.17 times. They are draws 910060, 910160 and 910281, and have not been examined.
