# `ledger status` says "no quorum" while it talks to a leader that has one

Status: fixed

Rank 3. Found by the testing of the ledger's fixes. It is a case that [status-of-cut-off-coordinator.md](status-of-cut-off-coordinator.md) leaves.

**Promise.** `status` says truly whether and why writes wait, and what to run.

**How it shows.** `journal/bugs/scripts/operator/no_quorum_beside_serving_leader.py` at 3b2959cd. All five replicas run and hear each other, but the asker reaches only the
leader and one follower. Writes from that machine are saved, and a backup works. `ledger status` says "no quorum, so writes wait: 2 of 5 replicas can
vote", and "Start replicas 3, 4, 5; an empty folder will do for a lost disk". It repeated 2 of 2. With one more follower in reach (`--control`), it says
that the ledger works.

**Cause.** `assess` (ledger/health.py) counts only the replicas that answer it, and returns `_without_quorum` before it looks at the leader's `serving`
and `useless`. By the code, `admin._require_no_way_back` counts in the same way, so `attest` does not see that quorum either.

**Fix.** The leader lists those that have just answered it, and the asker has it fetch the status of each that it cannot reach itself. If the leader is out
of reach too, that goes through a follower. So `status` and `attest` judge by all five replicas' own words, and `status` names the broken links.
Trusting the leader's `serving` was rejected: it stays true for a second after the quorum is gone.

**Test.** `test_a_quorum_is_seen_through_one_replica` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py).
