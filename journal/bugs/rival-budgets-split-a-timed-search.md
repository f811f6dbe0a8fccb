# Other requests, or restarts, make a `--time` request `none-found`

Status: fixed

Rank 1. Found by rival requests on real processes after release 0.8.0.

**How it showed.** A sparse group of 12 got its plan after 5 CPU-seconds when it was asked alone with `--time 14`. Six requests with different loose budgets all ended `none-found`, and so did one whose worker was restarted after each turn.

**Cause.** Requests with the same limits on delay and sends share their effort, but each budget has its own searcher. Only a request without `--time` tested whether one searcher had lasted.

**Fix.** An origin without any plan needs one searcher to have had 0.8 T CPU-seconds, or 20 if that is less. A hopeless request can take that much longer.

**Tests.** `test_a_timed_search_that_was_cut_into_pieces_finds_what_it_finds_alone` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
