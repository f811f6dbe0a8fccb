# `--inactive skip` dropped requirements and live rows

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** `Uniform` on a retired row was lost. Rows with phase R or `Telnet` Disabled were left out.

**Cause.** The whole row was removed, and meanings and words applied to every column.

**Fix.** What only a retired row says of its group still holds. Short codes apply only to a status. Words that may be about a part, or that contradict the
status, never drop a row. A struck row no longer makes a table's bands look greyed out.

**Tests.**

- `test_what_only_a_retired_row_says_of_its_group_still_holds` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_status_code_means_nothing_in_another_column` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_skip_drops_no_row_that_may_be_in_service` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_skip_leaves_the_bands_of_a_table_that_has_a_struck_row` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
