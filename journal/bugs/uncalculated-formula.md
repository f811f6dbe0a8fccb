# A formula that was never calculated was read as 0

Status: fixed

Rank 1. Found by the review of known limits, on release 0.4.0.

**How it showed.** Under `Max liars` it meant no liars.

**Cause.** Programs that cannot calculate save 0, or nothing, as the result.

**Fix.** Such a cell is a problem if it has no result, if it is 0 and the workbook asks to be recalculated, or if the workbook says that its results are stale.

**Tests.**

- `test_a_formula_that_was_never_calculated_is_not_zero` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)
- `test_a_zero_that_a_spreadsheet_program_calculated` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** A stale value in a workbook that claims to be calculated cannot be noticed without calculating it. [Accounting for every row and
column](../live/inventory-accounting.md) has the design and its cost.
