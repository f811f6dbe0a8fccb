# Among links that save rent, the advice may be the dearest

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** Of two quotes of 100 and 900 for a route of 1,000, it chose 900.

**Cause.** Every saving weighed 0.

**Fix.** The solver minimizes the variant's whole rent, among the sets with no link to spare. See [the search for purchases](../networks/cheapest-purchase.md).

**Tests.** tests/study/test_purchases.py.
