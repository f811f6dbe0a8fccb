# A hub that is lost with its region keeps its routes

Status: fixed

Rank 1. Found by the testing of soundness in release 0.8.0.

**How it showed.** A flood was `verified` under `outage:1@zone`, where the same units as `@site` are `impossible`. A route could also claim to be quicker than its spans.

**Cause.** Only the domain `site` took routes, as the specification then said.

**Fix.** A unit takes the routes through each site that it names, and a route that is quicker than its spans is refused in a new file. See [regions](../networks/regions.md).

**Tests.** `test_a_whole_unit_takes_the_routes_through_each_site_that_it_names` and `test_a_route_that_is_quicker_than_its_spans_is_refused_in_a_new_file` in [test_routes.py](../../tests/core/test_routes.py), and [test_regions.py](../../tests/upgrade/test_regions.py).
