# A takeover restarted some `--time` searches

Status: fixed

Rank 2. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** With 700 open requests, over 200 were searched for 35 s and not 20.

**Cause.** The last page of a listing was taken for news.

**Fix.** A page is part of the listing if the one before it said that more follows.

**Tests.**

- `test_a_takeover_restarts_no_timed_search_on_the_last_page` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
