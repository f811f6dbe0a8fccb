# The advice never buys a span that only carries a route

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** A second circuit to an exchange, for 50 more, was passed over for a direct link of 5,000.

**Cause.** Only offers between the group's own sites were kept.

**Fix.** Offers for the spans under its routes, present or on offer, are kept too.

**Tests.** tests/study/test_purchases.py.
