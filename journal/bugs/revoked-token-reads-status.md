# A coordinator that is behind serves `status` and `whoami` to a revoked token

Status: open without a quorum

Rank 2. Found by a review of the documents against the promises.

**How it showed.** A coordinator that had just started, or had been paused or cut off, answered both calls from the revocations that it last read.

**Cause.** Both must work without a quorum, so neither waited for the ledger.

**Fix.** Both now give the ledger up to a second from the call's start, and test the token again before they reply. That closes the hole whenever a
quorum answers in that time. Otherwise it stays open: a coordinator that reaches no replica is in the same state whether or not the token was revoked,
so it must serve both or neither, and `status` is needed most then. It tells the cluster's health and the token's own name, and no request or
protocol.

**Test.** `tests/web/test_guards.py::test_a_coordinator_that_is_behind_reads_the_revocations_before_whoami`.
`test_a_coordinator_that_cannot_read_the_revocations_refuses_a_revoked_token` is expected to fail.

**Cost.** Without a quorum both calls take at least a second.
