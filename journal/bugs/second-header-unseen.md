# Rows under a second header are read by the first header's columns

Status: fixed

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** A second header, even with its columns in another order, applies to the rows below it.

**How it showed.**

- Under `Group,Controllers,Max crashes,Budget` comes a second table, `Group,Size,Max liars,Message budget`. All are usual names. Its group with
  2 liars is read as `crash:2` with no problem, so it is searched and served. Only the header row itself is flagged, as a group called "Group".
- The same happens if `--column budget=Allowance` names a title that only the first header has.
- With `--column budget=D` and a second header whose columns have changed places, the limit on steps is read as the budget, and is lost as a limit.
  Nothing is flagged.

**Cause.** `Layout.restarted_at` in `fleet/columns.py` knows a header only by two titles that equal the first header's. It also returns None, which means
a data row, when an override is missing from the row. `_layout` applies a letter to every header.

**Fix.** A row is a header if it fits the roles as well as the first, whatever its titles. A chosen column is followed by its title, and a header that lacks it
uses the usual names.

**Tests.**

- `test_a_chosen_column_under_a_second_header` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_no_header_hides_a_row` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** `journal/bugs/scripts/clients/second_header_unseen.py` at 3b2959cd. Control: second headers that repeat the titles, in their places.
