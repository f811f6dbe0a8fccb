# A coordinator that is behind serves `status` and `whoami` to a revoked token

Status: fixed, unless no replica in reach has applied the revocation

Rank 2. Found by a review of the documents against the promises.

**How it showed.** A coordinator that had just started, or had been paused or cut off, answered both calls from the revocations that it last read.

**Cause.** Both must work without a quorum, so neither waited for the ledger.

**Fix.** Both now give the ledger up to a second from the call's start, and test the token again before they reply. Without a quorum, the coordinator then
reads the revocations from each replica's own state (`Peek`). One that knows is enough, since a revocation is never undone. Before that, a coordinator that
started without a quorum served every token that had ever been revoked, or that came from before a restore.

**What remains.** A coordinator that reaches no replica which has applied the revocation is in the same state whether or not the token was revoked. So it must
serve both or neither, and `status` is needed most then. A replica that was killed has applied only what it had flushed, until there is a leader again. The calls
tell the cluster's health and the token's own name, and no request or protocol.

Refusing both would give no wrong answer, so this is a choice of availability. Release 0.4.0 documents that both are served then. Refusing `whoami` alone would
stop `login` and the console's Health page during an outage, and would hide only the name, which the token's own text holds.

**Tests.** In [test_guards.py](../../tests/web/test_guards.py): `test_a_coordinator_that_is_behind_reads_the_revocations_before_whoami` and
`test_without_a_quorum_one_replica_that_knows_better_is_enough`. `test_a_coordinator_that_cannot_read_the_revocations_refuses_a_revoked_token` is expected to
fail. [revoked_without_quorum.py](scripts/operator/revoked_without_quorum.py) shows the fix on real processes.

**Cost.** Without a quorum both calls take a second, and half a second more if a replica is silent.
