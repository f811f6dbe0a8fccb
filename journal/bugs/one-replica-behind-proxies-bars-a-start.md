# Lists that differ for one replica alone still bar every cold start after a refill

Status: fixed

Rank 2. Found by the testing of c84656c5, the fix of [spelling-counts-as-left](spelling-counts-as-left.md). 2488c30d is not affected.

**How it showed.** As in that bug, but only replica 5 is reached through a proxy for each peer. It is down while another is refilled, the leader changes, and all five are stopped and started.
Nothing starts: "The list has an earlier address for replica 5".

**Promise.** "Three or more replicas restarted: Start all five", in [recovery](../../docs/recovery.md). That page also asks for each address to be written in one way.

**Cause.** By reading, `_is_comparable` looks only at the sender's address, on which these lists agree. So the empty disk still borrows the leader's address for replica 5, and then counts it as left, though that replica never moved.

**Script.** `journal/bugs/scripts/last/one_replica_behind_proxies.py` at 3b2959cd.

**Fix.** An answer counts as an old machine's only if the replica's own word on its address is one that was left.

**Test.** `test_a_replica_that_answers_from_its_own_address_is_found_behind_a_proxy_that_passes_for_left`.
