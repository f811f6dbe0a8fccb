# A restart in the last second of a `--time` could turn a plan into `none-found`

Status: fixed

Rank 1. Found by running the script of an earlier bug, a restart while a plan is being proved, against 0.10.0 on a busy machine.

**How it showed.** A request with `--time 5` on 16 nodes ended `none-found` 1.9 s after all roles had restarted. Eight of eight calm runs had a plan by then.

**Cause.** A request without a plan may end once one searcher has had 0.8 of its time. A searcher that had passed that age and found a plan in its last turn was lost with its worker, before it had saved the plan. The turn was done again, but by a new searcher, which had only the second that was left. That is what the scripted test reproduces. The real run kept no logs, so it is inferred there.

**Fix.** After a takeover, or the loss of a worker in mid-turn, a request without a plan ends only once another searcher has lasted for four times its `--time`, or the 20 CPU-seconds of a default request if that is less. A searcher that has survived the takeover counts.

**Cost.** A request that ends `none-found` anyway takes up to 20 CPU-seconds more after such a fault.

A first version gave that searcher only the `--time` itself, and one of four real runs still ended `none-found`. A searcher takes 1.4 to 7 s for a first plan of that network, depending on its tactic and seed, and two had been lost.

**Test.** `test_a_timed_search_whose_last_turn_is_lost_finds_what_that_turn_would_have` and the one after it, in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py)
