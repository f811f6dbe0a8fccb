# A later header hid every row above it

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** With one more known column in a second header, the first table was missing.

**Cause.** Reading began at the row that named the most columns.

**Fix.** Every header starts a table. A row of data above the first header gives its group a problem. With column letters, a file needs no header.

**Tests.**

- `test_no_header_hides_a_row` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_row_that_could_be_read_in_two_ways` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
