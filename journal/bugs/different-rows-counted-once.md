# Different controllers were counted once

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** Seven rows with seven addresses gave n=4, because their controller cells held a model or a rounded serial.

**Cause.** Only the controller cells were compared.

**Fix.** Rows with one name count once only if they agree on the device, apart from remarks, dates and row numbers. Names that differ only in zeros or
punctuation are a problem.

**Tests.**

- `test_different_controllers_are_not_counted_once` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_row_that_is_entered_again_with_a_new_number_and_remark_counts_once` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** A controller with one row for each of its addresses is now a problem. [Accounting for every row and
column](../live/inventory-accounting.md) has the design and its cost.
