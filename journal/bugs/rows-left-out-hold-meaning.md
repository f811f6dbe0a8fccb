# Rows that `fleet` leaves out as "a remark or total" hold a requirement, a unit or a status

Status: fixed

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** Merged cells apply to each row that they span, also after saving as CSV. A rate is not taken for the budget. Retired controllers are a problem. Every group is answered, or the exit code is 20.

**How it showed.** In each case there is a note, and no problem.

| The file | Is read as |
|---|---|
| A group's name is merged over two rows, with `Max crashes` 3 on the first and `Max liars` 2 on the second | `crash:3`: the liars are lost |
| A heading "Retired" stands above the last rows, in a column that is not the group's | n=7, for a group of 6 |
| A header of two rows: `Controllers` over `Planned` and `Installed` | the planned size, 10 for 7 |
| A row of units has `(msg/s)` under `Budget` | a budget for one broadcast |
| A group is called "Total Refinery", in a file with `Max crashes` and no column of kinds | a total: the group is missing, and a run exits with 0 |

**Cause.** `_not_data` in `fleet/entries.py` drops every row that has no kind, group or controller, whatever else it holds. It takes a blank `kind` as a sign
of a total even where there is no such column. `_names_each_group_once` fills names down only in files with a column of controllers.

**Fix.** A row with a number of failures is data, a row of units or lower titles joins the header, and a name with "Total" is a total only of something that the
file names. Rows below a heading such as "Retired" get a problem.

**Tests.**

- `test_a_requirement_on_a_groups_second_row_is_not_a_remark` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_rows_below_a_heading_that_retires_them` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_header_of_two_rows` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_group_that_is_named_like_a_total` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** [rows_left_out_hold_meaning.py](../../tests/fleet/inventory/test_corpus.py). Control: the same facts on the row itself, or in the header.
