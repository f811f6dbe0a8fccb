# What a number format shows was not read

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** `$5,000` became a budget, and the numbers shown as `RTU-1` and `IED-1` became one controller.

**Cause.** Only the stored number was read.

**Fix.** Words, currency signs and leading zeros of a format are put into the cell's text.

**Tests.**

- `test_what_a_format_adds_to_a_number_is_read` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)
- `test_names_that_a_format_makes` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** Names that a format makes change, from `7` to `0007`, and so do their folders in a rollout. [Accounting for every row and
column](../live/inventory-accounting.md) has the design and its cost.
