# `--accept` writes beside a table, so a sort gives a limit to another group

Status: fixed

Rank 1. Found by a comparison with other spreadsheet editors' bug reports.

**How it showed.** A new column of limits stood outside the sheet's table. After a sort, North's 22 ms belonged to South.

**Cause.** Only the cells were rewritten, and no range.

**Fix.** Tables, filters, rules and named ranges take in new rows and columns. Where a table or a filter cannot, as with a row of totals, the edit is refused.

**Tests.** `test_tables_rules_and_names_take_in_new_rows_and_columns` in tests/study/test_saving.py, and tests/study/test_drawn_accepts.py.
