# An unquoted `1,200` was read as a budget of 1 and 200 steps

Status: fixed

Rank 1. Found by the testing of the fixes for inventories.

**Cause.** Only a row's width was checked, and the number's second half filled a column that the other rows leave empty.

**Fix.** A budget and its neighbour that spell one number are a question, if the neighbour's column is mostly empty.

**Test.** `test_a_split_number_that_fills_an_empty_column` in `tests/fleet/inventory/test_layouts.py`.
