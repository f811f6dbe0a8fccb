# A route with no quote keeps the price of a span that is replaced with it

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** It was proved at price 20 over a span of 500. With a slower span, the variant was refused.

**Cause.** Its figures were assumed from the spans as they were, and only listed routes were adjusted.

**Fix.** A figure that the sheet does not list is at least the sum over the new spans, and the row says so.

**Tests.** tests/study/test_edited_rows.py.
