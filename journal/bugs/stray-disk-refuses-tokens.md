# Beside one stray disk, a coordinator refuses valid tokens

Status: fixed

Rank 3. Found by the testing of the ledger and the operator's tools.

**Promise.** `status` works without a quorum and says why writes wait.

**How it shows.** `journal/bugs/scripts/operator7/stray_disk_refuses_tokens.py` at 3b2959cd. Two replicas are down, two run, and the fifth is on a younger ledger's folder. A coordinator that starts then answers 401
to a valid token, for `status` too, and says to ask for a new one. It ends once the others run.

**Cause.** `Service.authenticate` holds tokens against `directory.ledger`, even while that choice rests on one answer against two and the ledger has served nothing.

**Fix.** It does so only once the ledger has answered, or three replicas of one ledger. Until then other calls wait.

**What remains.** If most of the replicas in reach hold a restored ledger, `status` refuses earlier tokens, as it must after a real restore.

**Test.** `test_a_coordinator_that_has_found_only_a_stray_replica_calls_no_good_token_foreign` in `tests/web/test_guards.py`.
