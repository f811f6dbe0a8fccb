# What half a pair accepted alone outranks a later, confirmed broadcast

Status: open

Rank 1. Found by the [recorder](../../testbed/recorders/controllers/README.md), on a pair with seed 4.

**How it showed.** A member restarted out of its peer's reach, and delivered its own broadcasts. It then went back to an old folder, with both clocks an hour behind the time of that run. Its next broadcasts were confirmed with lower versions, so its program kept the older setting.

**Cause.** Only the lost folder knew that run's number. A peer's clock helps only if it is at least as far ahead.

**Why it is open.** Neither run sees the other. Both see just the same if the confirmed run came first and the lone one started later on an image, with right clocks. So every runtime misorders one of the two cases.
Ranking every settled run above lone ones would protect confirmed broadcasts. But an image's new settings would then lose to older ones after a single fault, where this case also takes a wrong clock.

**Test.** `test_what_half_a_pair_delivered_alone_outranks_no_later_confirmed_line` in `tests/controller/simulation/test_empty_folders.py`, expected to fail. The recorder does not excuse it.
