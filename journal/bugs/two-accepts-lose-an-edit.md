# Of two `--accept` commands, one's edit is lost

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0, and a comparison with other spreadsheet editors' bug reports.

**How it showed.** Both exited with 0, and a workbook of 400 groups had one of the two edits.

**Cause.** Each read, edited and replaced the file with no lock.

**Fix.** A command holds a lock on the inventory's folder from its reading to its last write, so the second waits and then edits the first's file.

**Tests.** `test_two_accepts_keep_both_edits` in tests/study/test_saving.py.
