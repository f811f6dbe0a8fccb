# Row numbers were taken for the number of failures

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** Under "#", rows 1 to 3 became `crash:1` to `crash:3`.

**Cause.** "#" was read as "number", a name of the count.

**Fix.** A column called "#", "Number" or "N" has no role if it counts up or, except for "N", stands before the group.

**Tests.**

- `test_row_numbers_are_no_count` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
