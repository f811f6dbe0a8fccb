# Restarts turn a `found` into a lasting `none-found`

Status: fixed

Rank 1. Found by the testing of the cluster after release 0.8.0.

**How it showed.** A group whose first plan takes 5 CPU-seconds got `none-found` when its worker was restarted after each turn, and later requests got that at once.

**Cause.** Until it has a plan, a search's progress is in one worker's memory. The pieces were added up as if they were one search, and the verdict was stored.

**Fix.** A turn reports its searcher's age. An origin is given up only once one searcher has had 20 CPU-seconds, in one long turn if need be. Giving up is no longer stored: each request compares the effort with its own patience. Requests with equal limits also share a worker's searcher. A hopeless origin can cost up to 20 CPU-seconds more. A `--time` still counts its pieces together.

**Tests.** `test_a_search_that_restarts_have_cut_into_pieces_is_not_given_up` and `test_a_request_has_the_patience_that_it_would_have_alone` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
