# `--accept` erases cells that stand beside a replaced link

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** A factor two columns to the right of the table was gone.

**Cause.** The whole row of the sheet was emptied.

**Fix.** Only the columns up to the first with no title are.

**Tests.** tests/study/test_edited_rows.py.
