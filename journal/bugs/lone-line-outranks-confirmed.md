# What half a pair accepted alone outranks a later, confirmed broadcast

Status: open; no fix is possible

Rank 1. Found by the [recorder](../../testbed/recorders/controllers/README.md), on a pair with seed 4.

**How it showed.** A member restarted out of its peer's reach, and delivered its own broadcasts. It then went back to an old folder, with both clocks an hour behind the time of that run. Its next broadcasts were confirmed with lower versions, so its program kept the older setting.

**Cause.** Only the lost folder knew that run's number. A peer's clock helps only if it is at least as far ahead.

**Why it is open.** Neither run sees the other. Both see just the same if the confirmed run came first and the lone one started later on an image, with right clocks. So every runtime misorders one of the two cases.

**What was tried.** A run that no peer had answered signed under one more than its folder's last answered number, without the clock, and every claim rose by at least two. Empty and copied folders kept the clock, so that a replaced device's alarm would still win.
All three tests of this bug then passed, and 3,000 seeds showed nothing new. But two stories with right clocks went wrong, so it was taken out:

- An image that sends alone loses to what a later run of its folder had sent before.
- A member that is cut off starts once without its disk and sends an alarm. It restarts with the disk and sends again. That later broadcast is `confirmed` with the lower version.

The second could be closed only by never confirming what was sent alone after a restart, which happens whenever one of a pair starts two seconds before the other. The last two tests of `tests/controller/simulation/test_clocks.py` hold both stories.

**Test.** `test_what_half_a_pair_delivered_alone_outranks_no_later_confirmed_line` in `tests/controller/simulation/test_empty_folders.py`, expected to fail. The recorder does not excuse it.
