# `receive` loses the events that wait in its pipe

Status: fixed

Rank 1. Found by the testing of the controllers' programs, on real processes at ad3b774f.

**How it showed.** A program behind `receive --reader` had read 5 of 50 alarms when it was restarted. The other 45 never came.

**Cause.** `receive` finished an event as soon as it had written it. The node's own output had a better rule, but that too could lose what a program had read into a buffer.

**Fix.** Both print through `Handover`, which finishes an event once the program has read it and has read again. See [when an event is handled](../controller/handing-over.md).

**Test.** `test_what_a_program_left_unread_or_read_last_comes_again` in tests/controller/node/test_receive.py.
