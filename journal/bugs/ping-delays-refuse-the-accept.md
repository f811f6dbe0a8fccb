# `--accept` cannot add a link among delays as `ping` prints them

Status: fixed

Rank 3. Found by a review of the fixes to studies and the reader of links.

**How it showed.** It refused, since the group would be unreadable.

**Cause.** It wrote a whole number, after which the column no longer showed what 5.397 means.

**Fix.** It writes the delay in the form of the others.

**Tests.** tests/study/test_edited_rows.py.
