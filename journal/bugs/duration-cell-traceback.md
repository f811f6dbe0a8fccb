# A large number in a duration cell ended in a traceback

Status: fixed

Rank 2. Found by the testing of inventories, on release 0.4.0.

**How it showed.** 1,700,000,000 under `[h]:mm`, in an unused column, raised `OverflowError`.

**Cause.** The library turns every such cell into a Python time.

**Fix.** It is given the workbook without its styles, and the reader shows dates itself.

**Tests.**

- `test_a_time_that_is_out_of_range_harms_only_its_own_cell` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** Catching the error would have refused a readable file. [Accounting for every row and column](../live/inventory-accounting.md) has the
design and its cost.
