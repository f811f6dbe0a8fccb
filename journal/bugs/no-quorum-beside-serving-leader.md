# `ledger status` says "no quorum" while it talks to a leader that has one

Status: open

Rank 3. Found by the testing of the ledger's fixes. It is a case that [status-of-cut-off-coordinator.md](status-of-cut-off-coordinator.md) leaves.

**Promise.** `status` says truly whether and why writes wait, and what to run.

**How it shows.** `scripts/operator/no_quorum_beside_serving_leader.py`. All five replicas run and hear each other, but the asker reaches only the
leader and one follower. Writes from that machine are saved, and a backup works. `ledger status` says "no quorum, so writes wait: 2 of 5 replicas can
vote", and "Start replicas 3, 4, 5; an empty folder will do for a lost disk". It repeated 2 of 2. With one more follower in reach (`--control`), it says
that the ledger works.

**Cause.** `assess` (ledger/health.py) counts only the replicas that answer it, and returns `_without_quorum` before it looks at the leader's `serving`
and `useless`. By the code, `admin._require_no_way_back` counts in the same way, so `attest` does not see that quorum either.

**Why it is open.** No fix was tried. `serving` also counts followers that are catching up, so it does not say how many can vote, or what margin is left.

**Test.** `test_a_leader_that_serves_has_a_quorum_though_few_answer` in tests/ledger/test_attesting.py, expected to fail.
