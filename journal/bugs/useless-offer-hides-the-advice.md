# An offer that cannot help hides the advice to buy a second fibre

Status: fixed

Rank 3. Found by a review of the fixes to studies and the reader of links.

**How it showed.** With an offer for one circuit, a group that must survive a cut got no advice.

**Cause.** Any direct offer stood in for the link with no quote.

**Fix.** Only one with as many circuits does.

**Tests.** tests/study/test_edited_rows.py.
