# Two stray quotation marks swallowed the rows between them

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** Bare ditto marks in a CSV file made one legal cell of several rows, and groups were counted short.

**Cause.** Line breaks became spaces before anything looked at them.

**Fix.** The file is refused if a line within a cell is as wide as the table and fits the rows around it.

**Tests.**

- `test_stray_quotation_marks_swallow_no_rows` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_remark_of_several_lines_with_commas` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
