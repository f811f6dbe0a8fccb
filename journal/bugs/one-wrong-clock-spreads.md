# One peer's wrong clock puts a correct member's versions years ahead

Status: fixed

Rank 1, and in no release. Found by the testing of the fix for [lost-disk-wrong-clock](lost-disk-wrong-clock.md), on real processes.

**How it showed.** `journal/bugs/scripts/core3/one_wrong_clock_spreads.py` at b61f0fd7. Of three members, one's clock is ten years ahead and one is down. The third restarts, and its settings then
outrank every other origin's for ten years. The same happened in a pair.

**Cause.** A start followed the median clock of the peers that had answered, which can be one.

**Fix.** It takes most of the members in reach, of which the member itself counts as not ahead, and two more than can lie.

**Test.** `test_one_peers_clock_does_not_raise_a_version_and_nor_does_a_late_answer` in `tests/controller/test_open_limits.py` at b61f0fd.
