# A reader that leaves its loop with `break` makes another skip commands

Status: fixed

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 has it too.

**How it showed.** An actuator and a historian read `deliveries()` of one embedded controller. The actuator's loop raises on the first of five commands, and runs again 3 s later.
Meanwhile the historian leaves its loop with `break`, and opens it again. The actuator never gets four of the five, and no `missed`. With `aclosing` it gets all.

**Cause.** Python closes an abandoned asynchronous generator later. So the historian's last hold is still open when its next begins, and `Bookmark.held` removes the only ended one, the actuator's.

**Fix.** A reader is a task, and its next loop takes the place of its own last one. A loop counts as ended as soon as nothing refers to it.

**Tests.** `test_a_reader_that_reopens_its_loop_makes_no_other_skip` and `test_a_reader_that_comes_in_a_pause_makes_no_other_skip`, in `tests/controller/runtime/test_bookmark.py`.
