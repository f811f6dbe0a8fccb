# `--accept` erases a formula that was filled down below the last row

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0, and a comparison with other spreadsheet editors' bug reports.

**How it showed.** A new controller's row landed on a formula that showed nothing, and the formula was gone.

**Cause.** Only rows up to the last one that showed something were guarded.

**Fix.** No cell with a formula is ever set, whatever its row. A new row is refused if it would lack a formula that the row above has.

**Tests.** `test_an_edit_that_is_not_safe_is_left_to_the_user` in tests/study/test_saving.py.
