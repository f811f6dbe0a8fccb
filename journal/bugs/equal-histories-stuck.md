# With equal histories, a returning member is stuck for good

Status: fixed

Rank 1. Found by the testing of controllers under crashes and restarts.

**How it showed.** Two members had refilled their disks and two others crashed. A returning member found urgent values with too few holders
to believe them and too few pruners to skip them. Nobody could deliver the next alarm.

**Cause.** An origin's lanes were pruned by each member's own log positions. A member that had fetched both lanes side by side pruned the
smaller one far ahead of its peers, and past the reach of its digests.

**Fix.** Lanes are pruned by their values' times, which are the same everywhere. Pruners also stay witnesses for far longer
([unequal-histories](unequal-histories.md)).

**Cost.** An old value could now be pruned as soon as it was fetched, so an unread entry is safe for a quarter of a second.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_members_prune_two_lanes_alike_in_whatever_order_they_got_them`.
