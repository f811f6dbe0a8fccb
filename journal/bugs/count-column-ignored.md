# The count was ignored beside a column of crashes or liars

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** `Max failures` 3 beside `Max compromised` 1 was read as `byzantine:1`.

**Cause.** With no column of kinds, the count was read only if the other columns were empty.

**Fix.** A count is always read, as a number or as words, and must equal the larger of the other numbers, or their sum if both kinds strike at once. "Max faulty
(byzantine)" is a column of liars.

**Tests.**

- `test_a_count_beside_other_numbers_is_not_ignored` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
