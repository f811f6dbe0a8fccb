# A small group's plan costs far more than in 0.7.0

Status: open

Rank 3. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** From an end of a cheap link between a site of six and a site of one, the price is 217, against 113.

**Cause.** Not traced. The search alone gives 217 for eight seeds of eight, so it is not the scheduler.

**Fix.** None yet.

**Tests.** [test_small_groups.py](../../tests/search/networks/test_small_groups.py), expected to fail.
