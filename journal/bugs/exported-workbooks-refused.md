# Workbooks of some exporters were refused

Status: fixed

Rank 2. Found by the testing of inventories, on release 0.4.0.

**How it showed.** Parts with capitals or backslashes in their names, or a reference to a missing part, gave exit 2. Release 0.3.0 read them.

**Cause.** The reader of marks looked parts up by exact names.

**Fix.** Parts are found through the workbook's relationships, by normalised names.

**Tests.**

- `test_other_programs_parts` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
