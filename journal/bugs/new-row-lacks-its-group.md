# A new controller's row joins the last group

Status: fixed

Rank 3. Found by a review of the fixes to studies and the reader of links.

**How it showed.** Where blanks repeat the cell above, `--accept` refused, and printed a row that belonged to another group.

**Cause.** It copied its neighbour's blanks to the foot of the sheet.

**Fix.** The row names its group and its site.

**Tests.** tests/study/test_edited_rows.py.
