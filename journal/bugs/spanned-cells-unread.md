# A merged cell or a ditto mark is not applied to all the cells that it spans

Status: fixed

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** Merged cells, also after saving as CSV, and ditto marks apply to each row that they span.

**How it showed.** Each has no problem.

- `Status` is merged, "Active" over six rows and "Retired" over two, and saved as CSV. With `--inactive skip` the group has n=7, not 6. It is then
  given a protocol for 2 liars, which no group of 6 can survive.
- The same, with "retired" under `Remarks` and a ditto mark below it.
- In a workbook, one cell with 2 is merged across `Max crashes` and `Max liars`. It is read as `crash:2`.

**Cause.** `_why` in `fleet/inactive.py` reads the row's raw cells, which `_fill_from_above` in `fleet/entries.py` does not change, and takes a blank status for
"in service". `_worksheet` in `fleet/sheets.py` fills a merged range down its first column only.

**Fix.** Ditto marks are filled in every column, and a number that is merged sideways fills each of its columns. A blank below "Retired", in a status column
that looks merged, is a problem.

**Tests.**

- `test_a_status_that_spans_rows` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_number_that_is_merged_sideways` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Script.** `journal/bugs/scripts/clients/spanned_cells_unread.py` at 3b2959cd. Control: every cell written out.
