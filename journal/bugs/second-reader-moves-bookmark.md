# A second reader made the first one skip commands

Status: fixed

Rank 1, in 0.6.0. Found by the testing of plain use, on real processes.

**How it showed.** An actuator read `deliveries()`, and a historian `deliveries(after=0)`. After a kill, the actuator never got four of five commands.

**Cause.** Every reader moved the member's one bookmark.

**Fix.** A reader with a position leaves it alone, and makes nothing a replay for another. Among the rest it follows the slowest, also one that has ended, until another takes its place.

**Test.** `test_a_quick_reader_does_not_move_the_bookmark_past_a_slow_one` and the next, in `tests/controller/node/test_programs.py`.
