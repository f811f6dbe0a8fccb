# A small group's plan costs far more than in 0.7.0

Status: open

Rank 3. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** From an end of a cheap link between a site of six and a site of one, the price is 217, against 113.

**Cause.** Traced only in part. The search alone gives 217 for eight seeds of eight, so it is not the scheduler. Every wiring keeps a flaw, at an energy near 120, even with 100 times the patience, and the flood is all that is left. It has got worse since 0.8.0, whose search gave about 203 there. From `b3`, which has no link to the other site, 0.8.0 gave 112, and the search now gives the flood's 229.

**Fix.** None yet.

**Tests.** [test_small_groups.py](../../tests/search/networks/test_small_groups.py), expected to fail.
