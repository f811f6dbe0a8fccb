# Without a quorum, a revoked token reads the cluster's health and its own name

Status: fixed in 0.8.0, where no token is served without a quorum

Rank 2. Found by a review of the documents against the promises. It is what remains of [a wider bug](revoked-token-reads-status.md).

**How it shows.** Three replicas save a revocation. A coordinator that has missed it, and reaches only the other two, answers `whoami` and the health in `status`.

**Why it stays.** That coordinator gets the same messages whether or not the token was revoked. To refuse it, it would have to refuse every token, and `status` is promised to work without a quorum.

**Test.** `test_a_token_is_refused_that_was_revoked_at_three_replicas_out_of_reach` in `tests/web/test_guards.py` is expected to fail.
