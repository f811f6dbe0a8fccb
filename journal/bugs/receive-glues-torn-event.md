# `receive` joins an event to the torn piece of its last run

Status: fixed

Rank 3. Found by the testing of the controllers' programs, on real processes at ad3b774f.

**How it showed.** After a kill amid an event of 200 kB, the next run's event followed the piece on the same line, so the program skipped it.

**Cause.** Only the node's own output ended a torn line, by a mark in its folder.

**Fix.** `receive` has no folder, so it tags the open pipe, and widens a FIFO. See [when an event is handled](../controller/handing-over.md).

**Test.** `test_the_first_event_after_a_kill_is_not_joined_to_a_torn_one` in tests/controller/node/test_receive.py.
