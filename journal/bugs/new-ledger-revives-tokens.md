# A ledger that was formatted anew took revoked tokens

Status: fixed for tokens that name a ledger, open for others

Rank 2. Found by the testing of the guards, on release 0.6.0.

**How it showed.** After `ledger format` under the same credentials, a revoked operator's token read and cancelled another engineer's request.

**Cause.** A token's origin was compared only if the ledger had been restored.

**Fix.** A token that names a ledger opens no other.

**What remains.** A token that was issued with no ledger in reach names none, and the new ledger cannot tell it from one that was issued for it. Refusing those would end the tokens of every cluster that followed the manual of 0.6.0.

**Tests.** `test_a_new_ledger_under_the_same_credentials_refuses_the_tokens_of_the_last` in `tests/web/test_guards.py`. `test_a_revoked_token_that_names_no_ledger_opens_no_later_one` in `tests/net/test_tokens.py` is expected to fail.
