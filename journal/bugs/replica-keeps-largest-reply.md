# A replica keeps the memory of each connection's largest reply

Status: open

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** After 400 idle connections had each read one large request, the replicas kept 1.1 times all the bytes that were read. With 504 workers they grew to between 1.1 and 2.0 GB, where the manual plans 1 GiB.

**Cause.** `net.transport` writes a whole reply at once. The likely holder is the outgoing buffer of TLS, which never shrinks.

**A fix, not built.** Write in pieces of 32 KiB, which brought the 1.1 down to 0.3 in a trial.

**Test.** `test_a_large_reply_reaches_tls_in_pieces` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) is expected to fail. It counts the bytes of a write, and not memory.
