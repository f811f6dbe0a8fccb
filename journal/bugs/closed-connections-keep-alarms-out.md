# Closed connections keep an alarm out of the socket

Status: fixed

Rank 2. It was a known issue of 0.8.0.

**How it showed.** With all places taken and 32 MiB of broadcasts left by closed connections, the node let nobody in. After a start it dropped the older half of them instead.

**Cause.** Those broadcasts could wait only in memory.

**Fix.** The ordinary ones move to nameless files, and keep their turns. Beyond 32 files, or on a disk that is nearly full, they are dropped with an incident, which loses nothing that was accepted. So are those that have no turn yet because an open connection of their process comes first. Alarms are never dropped. Keeping places for alarms would not have been enough, since the kernel's queue is first in, first out.

**Test.** `test_alarms_get_in_while_closed_connections_have_too_much_waiting` in tests/controller/node/test_order_of_calls.py.
