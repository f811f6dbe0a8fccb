# A small file holds a coordinator's processes for many minutes

Status: fixed

Rank 2. Found by the testing of soundness in release 0.8.0.

**How it showed.** Six controllers with twelve routes, under `byzantine:2@site,outage:3@site,cut:12`, got no reply in 45 s, and nor did a plain request after it.

**Cause.** Listing went through every choice of liars, times every choice of crashers, times every set of cut spans. Once that took 0.8 s, the refusal still listed dozens of milder models in search of advice.

**Fix.** Spans are added to the placements one at a time, and equal ones are merged. The remaining product has a limit of 2,000,000. The search for milder faults makes fewer tries when each is slow, and falls back on `crash:0`. Such a request is now refused in seconds. A preparation still has no limit on CPU time.

**Tests.** `test_the_work_of_listing_cuts_goes_by_the_placements_and_not_by_the_ways_to_reach_them` and the two after it in [test_routes.py](../../tests/core/test_routes.py).
