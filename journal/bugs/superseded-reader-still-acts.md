# A reader that has lost its name still gets old commands

Status: fixed

Rank 1. Found by the testing of the controllers' programs, on real processes at 2dc7b965.

**How it showed.** A paused program woke after its successor had carried out OPEN, and carried out the older CLOSE.

**Cause.** The node's `error` waited behind the events in the socket, and was not even written while the old reader was stalled.

**Fix.** The node ends the old reader when the name is taken, and shuts its reading side. `follow` tries an empty write before each event, and drops what waits if that shows a successor. See [when an event is handled](../controller/handing-over.md).

**Test.** `test_a_reader_that_has_lost_its_name_gets_no_more_events` in tests/controller/node/test_receive.py.
