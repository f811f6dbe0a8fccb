# A removed member stops before the group has all that it holds

Status: fixed

Rank 1. Found by the simulator, in seeds 7103528, 4727 and 4997.

**How it showed.** A removed member exited while only one member that stayed had some confirmed broadcasts. That one failed, and the new members never got them.

**Cause.** Members answered for a head of a closed epoch without having it, and nobody asked about the history from before 0.6.0. On a network, a removed member also stopped once its own neighbours had its heads, however few they were.

**Fix.** A member gives one answer, `Taken`, once it lacks nothing of any kind that the removed member has offered (`machine/bequests.py`). The removed member waits for members that cannot all fail, on a network too.
A stolen key must not rewrite closed epochs. So only a member that lacks them, and has no holders in reach, hears it about them, and then only as an open certificate would have.

**Cost.** A removed member that holds nothing also waits for an answer.

**Tests.** `test_a_removed_member_hands_over_closed_epochs` in `tests/controller/simulation/test_removal.py`, the last two in `tests/controller/machine/test_leaving.py`, and those seeds.
