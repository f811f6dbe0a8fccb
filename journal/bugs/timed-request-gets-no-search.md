# A `--time` request ends `none-found` without a search of its own

Status: fixed

Rank 1. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** Beside a long search of the same origin, `--max-delay 27 --time 1` was `none-found` four times of four. Alone it was `found`.

**Cause.** Its time was counted from the problem's effort under all limits.

**Fix.** The ledger keeps each aim's effort, and a request counts and shows only that of its own. CPU time from before a dispute is no ground for `none-found` either. See [who owns what](../requests/owners-and-states.md).

**Tests.** `test_a_timed_request_that_waits_for_a_worker_gets_its_own_search_and_shows_only_that` and `test_a_dispute_at_the_end_of_a_timed_search_does_not_leave_it_without_a_search` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
