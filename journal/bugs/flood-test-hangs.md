# The test of a flooding peer hung on a busy machine

Status: fixed

Rank 1. Found by a full run of the tests beside other load.

**How it showed.** `test_a_peer_that_floods_is_read_slowly_and_the_others_are_not` flooded until its time limit, also after the load had gone.

**Cause.** It watched only the connections that were open at its start. A sender hangs up when 4 MiB of its frames stay unread, and the next
connection was not watched.

**Fix.** It watches every connection of that member. The flood and the assertion are unchanged.

**Test.** With the connection dropped once before the flood, the old test hangs and the new one passes.

**Cost.** None.
