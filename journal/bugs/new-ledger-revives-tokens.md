# A ledger that was formatted anew took revoked tokens

Status: fixed

Rank 2. Found by the testing of the guards, on release 0.6.0.

**How it showed.** After `ledger format` under the same credentials, a revoked operator's token read and cancelled another engineer's request.

**Cause.** A token's origin was compared only if the ledger had been restored.

**Fix.** A token that names a ledger opens no other.

One that is issued with no ledger in reach has its time of issue instead, and opens no ledger that was born later. One of 0.6.0 has neither, and so is older than any ledger with a birth.

That first made `up` on a new folder fail now and then, since it issued its token while another process formatted. It now formats first (`tests/launch/test_first_token.py`).

**Cost.** A token that is issued before `ledger format` is refused. For such tokens the order rests on two clocks, and `--replicas` or `--data` avoids that.

**Tests.** `test_a_new_ledger_under_the_same_credentials_refuses_the_tokens_of_the_last` in `tests/web/test_guards.py`. `test_a_revoked_token_that_names_no_ledger_opens_no_later_one` in `tests/net/test_tokens.py`.
