# A reader that begins while another handles a command makes that one lose commands

Status: fixed

Rank 1. Found in the testing of the fixes to controllers' readers, by reading the code, and shown on real processes. Release 0.6.0 has it too.

**How it showed.** A historian begins to read `deliveries()` while an actuator tries the first of five commands. The attempt raises, and the actuator waits 3 s to read again.
Meanwhile the program is stopped cleanly and started. The actuator never gets any of the five. Without the historian it gets all.

**Promise.** The bookmark follows the slowest reader, and a new task takes only the place of one that has ended (docs/controller.md).

**Cause.** If no hold has ended, `Bookmark.held` marks another task's running one as relieved. That hold is dropped when its loop ends before its next event.

**Script.** `journal/bugs/scripts/nodes/two_readers.py late` at 3b2959cd.

**Fix.** A new task takes only the place of a loop that has ended.

**Test.** `test_a_reader_that_begins_while_another_is_busy_leaves_it_its_place`.
