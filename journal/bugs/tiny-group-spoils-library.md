# A request for one node spoiled the library for good

Status: fixed

Rank 1. Found by the testing of requests.

**How it showed.** Its free protocol drove out every real example, and later searches raised on it.

**Cause.** The library took examples of any size, and costed them at all sizes.

**Fix.** It takes only groups with two correct nodes.

**Test.** `tests/search/networks/test_tiny_groups.py`.

**Cost.** The learner's format is now 5, so it reads the ledger again once, which also cleans a spoiled library.
