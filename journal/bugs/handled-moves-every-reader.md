# One reader's `handled` makes another skip commands

Status: fixed

Rank 1. Found in the testing of the fixes to controllers' readers, by reading the code, and shown on real processes. Release 0.6.0 has it too.

**How it showed.** An actuator and a historian each read `deliveries(confirm=False)` and call `handled`. The actuator raises on the first of five commands, and its task reads again 3 s later.
It never gets any of the five. Nothing restarts. Without the historian it gets all.

**Promise.** The bookmark follows the slowest reader, and a task that reads again goes on from its own last loop (docs/controller.md, and the docstring of `deliveries`).

**Cause.** `Bookmark.move` without a hold moves every hold that is `by_hand`, even if the calling task has its own, and even past events that a hold's loop was never given.

**Script.** `journal/bugs/scripts/nodes/two_readers.py by-hand` at 3b2959cd.

**Fix.** It moves the calling task's loop, or else the only one that gave that position.

**Test.** `test_what_one_reader_has_handled_another_has_not`.
