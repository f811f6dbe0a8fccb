# One stray replica made a coordinator refuse every good token

Status: fixed

Rank 2. Found by reading `Service.authenticate`.

**How it showed.** A coordinator that had reached only another ledger's replica told engineers that their tokens were for another ledger, and to ask for new ones.

**Cause.** It compared tokens with its directory's first guess.

**Fix.** It does so only once the ledger has answered, or three of its replicas. Until then calls wait. Reads of single replicas name their ledger too.

**Test.** `test_a_coordinator_that_has_found_only_a_stray_replica_calls_no_good_token_foreign` in `tests/web/test_guards.py`.
