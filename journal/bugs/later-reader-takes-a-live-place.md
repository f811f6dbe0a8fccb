# A second reader still makes a running one skip commands

Status: fixed

Rank 1. Found by the testing of the fixes for controllers' programs.

**How it showed.** An actuator and a historian read `deliveries()` of one embedded controller. The actuator has not finished the first of five confirmed commands. It never gets that one again, nor the other four, nor a `missed`
(`journal/bugs/scripts/nodes/later_reader_takes_a_live_place.py` at 3b2959cd). There are three ways:

1. The actuator's task has left its loop, and waits to try again. The historian begins, and the program then restarts cleanly. Release 0.6.0 has this too.
2. The historian begins while the actuator is busy in its loop. The actuator then gives up, one more event comes, and it is begun again as a new task (`--busy`). This needs no restart.
3. Both read from the start with `confirm=False`, only the historian has called `handled`, and the program restarts (`--by-hand`).

**Promise.** The bookmark follows the slowest reader, and a new task takes the place of a reader that has ended (`docs/controller.md`). The third way agrees with the docstring of `handled`, but not with that rule.

**Cause.** `Bookmark.held` releases an ended loop's hold although its task still runs, and `_own` is not saved. If no loop has ended, it marks another task's open one as relieved, which drops that hold when it closes.
`Bookmark.move` moves every hold that is moved by hand, whichever task called.

**Fix.** Tasks that run at the same time are different readers. So a place is given up only to a task that begins reading after the place's own task has ended.
The [second](late-reader-takes-a-running-readers-place.md) and [third](handled-moves-every-reader.md) ways have their own files.

**Cost.** A task that reads, hands the reading to another and runs on looks the same as the actuator. The next start replays from where it stopped. One test expected the opposite for that very run, and now has the first task end.

**Test.** `test_a_reader_that_comes_in_a_pause_makes_no_other_skip_after_a_restart`, and the seeded `test_no_reader_skips_whatever_the_others_do`, which failed on 9 of its 12 seeds.
