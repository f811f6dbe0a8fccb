# A new member ignores a peer whose removal has yet to begin

Status: fixed

Rank 2. Found by the simulator, in seed 330002056 at commit 6553e204 and in outage seed 7100465.

**How it showed.** A first start gave new broadcasts as `replayed`, although all its peers had answered. It also showed one of them as `recovering`, and counted none of its votes.

**Cause.** Its files had a later certificate, without that peer. While it was in no epoch it took the peer for removed, and dropped its `Hello`. It then entered the earlier epoch, which still had the peer.

**Fix.** It closes such a connection, so that the peer says everything again.

**Test.** `test_a_new_member_hears_a_peer_whose_removal_has_yet_to_begin`.
