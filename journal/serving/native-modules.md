# Why six modules are in C

C is used only in six `native` folders. Each holds an inner loop whose steps take about as long as one call to numpy, and depend on each other, so they cannot be batched. The measurements are profiles and timings of the C code, on one core. No module has a twin in Python to compare it with.

| Module | Holds | Measurement |
|---|---|---|
| `check` | Successors, the sweep and the visited set | [78% of a shard's time](../proof/shard-figures.md), at 2 million states a second |
| `recheck` | Branch and bound | [About 1 µs for a choice](../proof/recheck-branch-and-bound.md), of some 30,000 in a hard protocol |
| `search/crowds` | The walk over crowds | [0.9 to 1.5 million edits a second](../search/search-over-crowds.md), and over 90% of the search's time |
| `search/nodes` | The walk over single nodes | [0.3 µs for an edit](../search/search-per-node.md) |
| `search/plans` | The annealer on networks | [1 to 19 µs for an edit](../search/search-on-networks.md), and over 90% of the search's time |
| `search/plans/committees` | The annealer over committees | [2.5 µs for an edit](../search/committees.md) |

The four in `search` only propose protocols, so no verdict rests on them.
