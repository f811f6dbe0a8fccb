# Does the role search still need all its parts?

The per-node search now finds the cheapest protocols for most fault models, so some of the role search's 3,000 lines might no longer pay. Two parts can be
switched off through `Settings`: the returns to places where descents ended (`revisit=0`, about 140 lines), and the learned odds of edits (`smoothing=1e9`).
Each was compared with the default in the whole `Searcher`, on the same seeds, in CPU seconds to a first answer on a busy machine.

| Requests | Default | No returns | No learned odds |
|---|---|---|---|
| 210 tight budgets of `benchmarks.grid`, geometric mean | 0.054 | 0.052 | 0.061 |
| 113 close budgets, stopped at 2 s: geometric mean; unanswered | 0.33; 18 | 0.34; 16 | 0.49; 28 |
| 187 close budgets, stopped at 12 s | 0.47; 8 | 0.47; 9 | |
| 111 messages in two steps for `byzantine:2` at n=16: unanswered in 15 s, of 32 | 5 | 11 | |
| 73 in three steps for `crash:3,uniform` at n=16, of 8 | 6 | 8 | |
| Four other records with two or three steps, of 32 | 2 | 2 | |

By the grid alone the returns would have been deleted. The records with a tight limit on steps in a large group showed what they are for. Both parts stay.
