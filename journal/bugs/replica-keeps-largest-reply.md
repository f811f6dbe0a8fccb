# A replica keeps the memory of each connection's largest reply

Status: fixed

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** After 400 idle connections had each read one large request, the replicas kept 1.1 times all the bytes that were read. With 504 workers they grew to between 1.1 and 2.0 GB, where the manual plans 1 GiB.

**Cause.** `net.transport` writes a whole reply at once. The likely holder is the outgoing buffer of TLS, which never shrinks.

Three more holders were found by reading. Each connection's loop kept its last frame and its last reply in local variables, and so did a client's. And the thresholds of the garbage collector were those of a short command, so cycles that held decoded rows waited for 100,000 new objects, or 5 million if they had survived one search.

**Fix.** Frames reach TLS in pieces of 32 KiB, none outlasts its call, and a replica searches for cycles after 5,000 new objects. With 500 stand-in workers and 4,000 requests a replica peaks at 290 MiB, and with 504 real ones at 274.

**Test.** `test_a_large_reply_reaches_tls_in_pieces` in [test_transport.py](../../tests/net/test_transport.py), and `test_a_replica_frees_cycles_sooner_than_a_command_does` in [test_overload.py](../../tests/ledger/commands/test_overload.py).
