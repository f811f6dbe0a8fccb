# A revoked token was served in calls that began before the revocation

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** A wait returned an answer made 8 s after `token --revoke`, and a body that came 3 s after it was saved.

**Cause.** The token was tested once, before the body and the wait.

**Fix.** It is tested again after the body is read, and before the reply.

**Test.** `tests/web/test_guards.py::test_a_token_that_is_revoked_during_a_wait_reads_nothing` and
`test_a_token_that_is_revoked_before_its_body_comes_saves_nothing`.

**Cost.** One or two more signature tests for each call. A call whose coordinator falls behind meanwhile gets a 503.
