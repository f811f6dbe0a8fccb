# Joined sheets could not be rolled out or use `--column`

Status: fixed

Rank 2. Found by the testing of inventories, on release 0.4.0.

**How it showed.** With the requirements on the first sheet, every group lacked addresses. A column of only one sheet refused the file.

**Cause.** The roster was judged by a group's first row, and every sheet had to meet every choice.

**Fix.** The roster is read from the controllers' rows. Any one of the sheets may meet a choice.

**Tests.**

- `test_joined_sheets_in_any_order_and_with_a_column_of_only_one` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
