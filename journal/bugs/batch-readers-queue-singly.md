# A coordinator reads batches' answers one page at a time

Status: open

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** With 30 ms between the replicas of an idle cluster, 80 engineers who each asked for a page once a second got 37% of them. A read now keeps its place while the ledger answers, so it is no longer cancelled half-way, but the rate is the same.

**Cause.** `net.scans.Scans` runs one scan at a time, and each takes two round trips.

**A fix, not built.** Let the scans that wait share one read index, and run several at once.

**Test.** `test_engineers_who_read_at_once_share_round_trips` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) is expected to fail.
