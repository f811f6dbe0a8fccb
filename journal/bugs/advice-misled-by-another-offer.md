# One more offer hides the cheapest purchase

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** With an offer for a fibre in place of a protected route, the advice cost 3,500 and not 600.

**Cause.** The fibre was taken for no worse than the route, whose own row says one circuit. A set that was ruled out was grown by it, and all its parts were dropped.

**Fix.** A set is grown only by a link that is as good as every option for its two sites. See [the search for purchases](../networks/cheapest-purchase.md).

**Tests.** tests/study/test_purchases.py.
