# A restart in the last second of a `--time` could turn a plan into `none-found`

Status: fixed, but for the luck of the searcher that makes up for the lost ones

Rank 1. Found by running the script of an earlier bug, a restart while a plan is being proved, against 0.10.0 on a busy machine.

**How it showed.** A request with `--time 5` on 16 nodes ended `none-found` 1.9 s after all roles had restarted. Eight of eight calm runs had a plan by then.

**Cause.** A request without a plan may end once one searcher has had 0.8 of its time. A searcher that had passed that age and found a plan in its last turn was lost with its worker, before it had saved the plan. The turn was done again, but by a new searcher, which had only the second that was left. That is what the scripted test reproduces. The real run kept no logs, so it is inferred there.

**Fix.** After a takeover, or the loss of a worker in mid-turn, a request without a plan ends only once another searcher has lasted for its whole time. A searcher that has survived the takeover counts.

**Cost.** A request that ends `none-found` anyway takes up to 20 CPU-seconds more after such a fault.

**What is left.** With every proof frozen until the restart, one of four real runs still ended `none-found`, after a new searcher had had its 5 s. A searcher takes 1.4 to 7 s for a first plan of that network, depending on its tactic and seed. Two had been lost, and only one is made up for. Owing one for each that was lost was not built.

**Test.** `test_a_timed_search_whose_last_turn_is_lost_finds_what_that_turn_would_have` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py)
