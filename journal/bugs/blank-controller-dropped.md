# A controller with a blank name was dropped

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** A row with an address but no name, kind or budget was taken for a heading.

**Cause.** A heading was any row without one of the values that the reader knew.

**Fix.** A row that has a cell like the controllers' own is a controller. A row with only the group's name is a heading only if half the groups have one.

**Tests.**

- `test_a_controller_with_no_name_is_not_dropped` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_row_that_could_be_read_in_two_ways` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
