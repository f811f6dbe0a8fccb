# An alarm froze a node whose standard error had stalled

Status: fixed

Rank 2. Found by the testing of controllers.

**How it showed.** Peers showed it as unreachable, and SIGTERM did nothing.

**Cause.** Alarms were written from the event loop.

**Fix.** A thread writes them, from a bounded queue.

**Test.** `tests/controller/test_output.py::test_a_reader_that_stalls_holds_up_neither_input_nor_votes_nor_a_stop`.

**Cost.** Past 64 KiB of unread alarms, later ones are only in `health`.
