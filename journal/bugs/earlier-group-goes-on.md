# A restored member confirms with a removed partner that was never told

Status: fixed

Rank 1. Found by reading the limits, and shown in simulation.

**How it showed.** One member of a pair is cut off and replaced, but runs on. The other confirms with its new partner. It is then restored from an image with the old `group.json`, reaches only the old partner, and confirms there.
Nothing orders the two confirmed broadcasts but the clocks.

**Cause.** A run settles under a new certificate without knowing that the removed members have heard of it.

**Fix.** `Settling` counts a removed member toward the earlier group's quorum only once it has seen that member's [will](unattested-handover-holds-broadcasts.md), or the member has been taken. Enough answers under the old certificate then include one that knows of the change.

**Cost.** When a pair replaces a dead member, the survivor's broadcasts are delivered, but confirmed only after `--close` or one `rbfoundry attest`. Health says so. The same holds in any group if too few of the earlier members are left to be told.
Nothing cheaper exists, since the two see just what they saw before the change. Closing or attesting while the removed member still runs is a false word, and brings the fault back.

**Tests.** `test_an_old_image_confirms_nothing_with_a_removed_partner_that_was_never_told` in `tests/controller/simulation/test_joins.py`. The first two in `test_wills.py` bound the cost.
