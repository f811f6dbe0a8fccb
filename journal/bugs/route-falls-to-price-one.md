# A route with a flat price falls to price 1

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** A route of price 20 was written as 1 when a span under it went from 100 to 50.

**Cause.** The spans' gain was subtracted from a price that never held it.

**Fix.** A gain stops at the sum of the new spans.

**Tests.** tests/study/test_edited_rows.py.
