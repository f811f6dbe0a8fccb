# Workers over 0.6 s from the replicas got no work

Status: fixed

Rank 2. Found by a test of the cluster with slow links, before the change that caused it was released.

**How it showed.** With a round trip of 0.7 s to all five replicas, two workers were shown as idle and the first request never ended.

**Cause.** A worker whose call is slow asks the replicas how they are, and counts as stalled until one answers. Those probes had 0.6 s, however far the replicas were.

**Fix.** A probe has 0.6 s more than that replica's last one took, and the time doubles after each that fails. A survey of the five leaves a slow probe to the next.

**Test.** `test_a_client_that_is_far_from_all_working_replicas_reaches_them_and_keeps_its_follower` in [test_homes.py](../../tests/ledger/commands/test_homes.py).
