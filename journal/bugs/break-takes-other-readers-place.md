# A reader that leaves its loop with `break` makes another skip commands

Status: open

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 has it too.

**How it showed.** An actuator and a historian read `deliveries()` of one embedded controller. The actuator's loop raises on the first of five commands, and runs again 3 s later.
Meanwhile the historian leaves its loop with `break`, and opens it again. The actuator never gets four of the five, and no `missed`. With `aclosing` it gets all.

**Cause.** Python closes an abandoned asynchronous generator later. So the historian's last hold is still open when its next begins, and `Bookmark.held` removes the only ended one, the actuator's.

**Test.** `test_a_reader_that_begins_before_its_last_loop_is_closed_keeps_the_slowest_place` in `tests/controller/runtime/test_streams_and_readers.py`, expected to fail.
