# A column that held a requirement was passed over

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** `Max forged`, `Must survive` beside `Failure kind`, and `Max no. of steps` were not read, and nothing said so.

**Cause.** Titles had a shorter vocabulary than cells, and a column that lost its role to another was forgotten.

**Fix.** Titles use the cells' words, in any order. Every unread column is listed. If its title or its cell speaks of a requirement that the reading does not
meet, the group gets a problem. So does a footer that does, and another sheet that adds requirements or controllers is not passed over.

**Tests.**

- `test_a_column_of_liars_is_read` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_an_unread_column_that_asks_for_more_is_named_and_can_be_settled` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_harmless_columns_are_only_listed` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_footer_that_asks_for_more` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_another_sheet_that_adds_to_a_group_is_not_passed_over` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** Refusing every file with such a title was rejected: fleets keep histories of faults and messages. A requirement under a title with no
known word is still only listed. [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
