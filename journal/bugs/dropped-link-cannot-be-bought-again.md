# A dropped link cannot be bought again

Status: fixed

Rank 3. Found by a review of the fixes to studies and the reader of links.

**How it showed.** `--accept` refused, and printed edits that made the group unreadable.

**Cause.** The new row stood beside the retired one.

**Fix.** The retired row is emptied, unless it is another circuit's.

**Tests.** tests/study/test_edited_rows.py.
