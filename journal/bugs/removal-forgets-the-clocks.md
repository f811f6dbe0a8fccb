# After a removal, an older setting from a lost disk wins

Status: fixed

Rank 1, and in no release. Found by the testing of the fix for [removed-members-set-a-clock](removed-members-set-a-clock.md), on real processes (script (`journal/bugs/scripts/core6/removal_forgets_the_clocks.py` at b61f0fd)).

**How it showed.** A member loses its disk, starts with a slow clock, and follows two peers. One of those is removed. Its next setting gets a lower version than one from the lost disk.

**Cause.** A removal dropped the followed time altogether if too few of the remaining members had answered to outvote a wrong clock.

**Fix.** The time falls only to the highest that a correct remaining member has shown, or to the lowest of theirs if too few have answered to tell.

**Cost.** If no remaining member has answered, the time is still dropped, or removed members could set it. That is the case of too few in reach in [lost-disk-wrong-clock](lost-disk-wrong-clock.md).

**Test.** `test_a_removal_leaves_the_time_that_the_others_have_shown` in `tests/controller/test_open_limits.py` at b61f0fd.
