# At 512 clients, a node silently drops what closed connections have written

Status: fixed

Rank 1, though none of the lost payloads had been `accepted`. Found in the testing of the fixes to controllers' readers, by reading the code, and shown on real processes.

**How it showed.** A program writes each of 1,000 alarms on a connection of its own, which it closes before it opens the next. No warning or `missed` tells of these losses:

- The node is paused for 3 s, and an earlier closed connection has left 4,000 readings. 127 urgent alarms are never sent. Release 0.6.0 sends all.
- The node is cut off, and its lane is full. The first 509 ordinary ones are never sent, as in release 0.6.0.

Without the fault, all are sent.

**Promise.** The node reads all that a closed connection has left (docs/controller-io.md). A payload is sent, or the program is told.

**Cause.** At `MAX_CLIENTS`, `Listener._admit` aborts every client that has hung up, with its unread requests and waiting broadcasts.
Later connections now wait for a closed one to be read, so a short pause is enough to reach that number.

**Script.** `journal/bugs/scripts/nodes/closed_connections_are_dropped.py` at 3b2959cd, without and with `cut`.

**Fix.** Such a client is read to its end before it gives up its place, and its broadcasts wait on. Past 32 MiB of those, the oldest are dropped with an alarm.

**Test.** `test_what_closed_connections_have_left_outlasts_their_places_among_the_clients`.
