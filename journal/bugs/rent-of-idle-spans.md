# A group's rent includes spans that carry none of its routes

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** A group with links of 200 had a rent of 2,200, since a route on offer would take two spans of 1,000.

**Cause.** The rent was summed over all the links that the reader had given the group.

**Fix.** It is summed over the links in the variant's network, and the advice weighs the same sum. A row names the spans that it has made idle.

**Tests.** tests/study/test_purchases.py, and `test_a_bought_link_replaces_the_route_and_its_rent` in tests/study/test_variants.py.
