# Rates and other units were taken for the budget

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** `Budget (msg/h)` and `Budget (EUR)` were read as messages in one broadcast.

**Cause.** The reader listed the units to refuse.

**Fix.** It lists the words that a short remark may have, for every column of numbers. A row of units is part of the header. `90,000` in a file with semicolons
is a problem.

**Tests.**

- `test_a_rate_or_another_unit_is_no_budget` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_remark_leaves_the_budget_as_it_is` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_budget_that_is_not_what_its_digits_say` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** A harmless remark of one or two unknown words needs `--column`. [Accounting for every row and column](../live/inventory-accounting.md)
has the design and its cost.
