# A coordinator reads batches' answers one page at a time

Status: fixed

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** With 30 ms between the replicas of an idle cluster, 80 engineers who each asked for a page once a second got 37% of them. A read now keeps its place while the ledger answers, so it is no longer cancelled half-way, but the rate is the same.

**Cause.** `net.scans.Scans` runs one scan at a time, and each takes two round trips.

**Fix.** Sixteen engineers' scans run at once, in each of two lanes. Each is one call to a follower, which asks the leader for one read index for all that wait.

**Test.** `test_engineers_who_read_at_once_share_round_trips` in [test_scans.py](../../tests/ledger/commands/test_scans.py).
