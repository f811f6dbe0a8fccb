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
