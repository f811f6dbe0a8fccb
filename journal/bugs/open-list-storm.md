# A few dozen listings of open requests unseated one leader after another

Status: fixed

Rank 2. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** 48 listings of a backlog of 9,500 caused 15 to 30 elections.

**Cause.** Each page decoded every open request, and the leader answered 32 queries in a turn, however slow.

**Fix.** Open requests have an index by number, and a turn of queries ends after 10 ms. The turns alone ended the elections, with the lists taking
10.4 s. With the index they take 0.5 s. A filter on the outcome no longer builds a view of every request.

**Tests.**

- `test_a_page_of_open_requests_reads_only_that_page` in [test_conversion.py](../../tests/catalog/test_older_rows.py)
- `test_a_turn_of_queries_ends_by_the_clock` in [test_turns.py](../../tests/ledger/commands/test_turns.py)

**Costs and choices.** Two more rows for each open request.
