# An unquoted `1,200.00` is read as a budget of 1

Status: fixed

Rank 1. Found by the testing of the fixes for inventories.

**Cause.** `rows._split_numbers` has its own pattern for a grouped number, without the decimals that `cells.whole_number` reads.

**Fix.** The two fields need only begin with a grouped number.

**Test.** `test_a_split_number_with_more_digits_after_it` in `tests/fleet/inventory/test_layouts.py`.
