# A restored member confirms with a removed partner that was never told

Status: open

Rank 1. Found by reading the limits, and shown in simulation.

**How it showed.** One member of a pair is cut off and replaced, but runs on. The other confirms with its new partner. It is then restored from an image with the old `group.json`, reaches only the old partner, and confirms there.
Nothing orders the two confirmed broadcasts but the clocks.

**Cause.** A run settles under a new certificate without knowing that the removed members have heard of it.

**Why it stays.** The two see just what they saw before the change. So the only cure is to confirm nothing after a removal until the removed member answers or its epoch is closed, which would hold up every replacement of a dead partner. That was not built.

**Test.** `test_an_old_image_confirms_nothing_with_a_removed_partner_that_was_never_told` in `tests/controller/simulation/test_joins.py`, expected to fail.
