# Footers were counted, and controllers were left out as remarks

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** "Confidential" was a controller, and "Bay 1 relay" and "87 Relay" were not.

**Cause.** Remarks were told from names by counting spaces.

**Fix.** A row that states no requirement is compared with those that do, by the shape of its name and its other cells. One that could be either gives its group
a problem.

**Tests.**

- `test_footers` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_remarks_between_groups` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_names_that_are_counted` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_row_that_could_be_read_in_two_ways` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** In a file with a heading for each group and the requirements on every row, a short remark such as "Second floor" in a heading's place
still reads as a group. Nothing in the file tells them apart. [Accounting for every row and column](../live/inventory-accounting.md) has the design and its
cost.
