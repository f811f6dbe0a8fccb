# Health and `fleet status` showed more cover than the proof gives

Status: fixed

Rank 1, in 0.6.0. Found by the testing of fleets on networks, and of limits and guards.

**How it showed.** Under `outage:1@site`, the last controller of a site was `up` while its alarms expired. Under `byzantine:1` or `crash:2`, a known liar left a margin of 1.

**Cause.** The margin came from the quorums' sets, which are closed under subsets and do not tell liars from crashes.

**Fix.** `controller/margin.py` counts only the models and placements that allow the known liars, and finds the running members that a placement must include. Health names those, and `fleet status` does not count them as up.
There, one of an accuser and the accused counts as a liar.

**Test.** The tests with `last_of_a_site` and `known_liar` in their names, in `tests/controller/simulation/test_health.py` and `tests/fleet/status/test_assessment.py`.
