# Reads that nobody waited for stayed in a replica's queue, and could stop all writes

Status: fixed

Rank 2. Found by the testing of release 0.7.0 under five times more work than cores, and by reading the code after the runs of 0.8.0 at full size.

**How it showed.** A hundred readers timed out again and again. By reading, a read that waited 20 s was sent again while the first stayed queued, and at 20,000 queued reads the leader refused every write.

**Cause.** A server never heard that a caller had stopped waiting. Reads and writes also shared one limit.

**Fix.** A caller that gives up says so, and a replica then drops the read. So does a closed connection. A call at a follower has no time limit, and so is never sent again to the same replica. Each lane has one limit for reads and another for writes.

**Test.** `test_a_backlog_of_reads_is_bounded_stops_no_write_and_is_dropped_with_its_callers` in [test_overload.py](../../tests/ledger/commands/test_overload.py).
