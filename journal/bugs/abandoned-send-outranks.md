# A call that has timed out outranks a later, confirmed one

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** The node was paused for 3 s. `send_all` of 301 settings, the last `breaker7=closed`, timed out. The same thread then sent `breaker7=open`, which was confirmed.
`closed` got the higher version (`journal/bugs/scripts/nodes/abandoned_send_outranks.py` at 3b2959cd). A cut does the same to a list of 10,501 (`--cut`).

**Promise.** An origin's broadcasts are delivered in the order in which it sent them, and their versions rise in that order.

**Cause.** A broadcast takes its turn when the node reads it. The node reads 256 requests of a connection at a time, and at most 4 MiB ahead. It goes on reading a connection that was closed before the next one was opened.

**Fix.** A new connection is not read until all that earlier, closed connections have left has been read.

**Test.** `test_what_a_closed_connection_has_left_unread_comes_before_a_later_connections_setting` in `tests/controller/node/test_programs.py`.
