# A column Location that contradicts the network's sites is not asked about

Status: fixed

Rank 3. Found by the testing of inventories.

**How it showed.** Location says "Substation 1" for six controllers that the network file puts in two sites. The group is clear under `outage:1@site`, which does not cover the loss of that substation. Under the title Site, the same cells are asked about.

**Cause.** `networks._check_sites` compares a location only if some cell has a site's name from the network file.

**Fix.** A location is always compared. The exception is deleted.

**Test.** `tests/fleet/rollout/test_networks.py::test_a_location_is_compared_whatever_it_calls_the_sites`.

**Cost.** One question if two sites each have a "Panel 1" under Location.
