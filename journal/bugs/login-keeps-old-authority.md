# A login keeps the old authority after a renewal

Status: fixed

Rank 3. Found by the testing of the ledger's fixes, one of which caused it.

**Promise.** To renew credentials, give every machine the new set, restart the roles and issue new tokens (docs/deploy.md).

**How it shows.** The script (`journal/bugs/scripts/operator7/login_keeps_old_authority.py` at 3b2959cd). `authority.pem` is replaced in its place, and `login` with the new token fails unless `--ca` is given again. It worked with 0.6.0.
The error advises `RBFOUNDRY_CA`, and names neither `--ca` nor the copy.

**Cause.** `remember` (access.py) saves a copy of the file, and forgets where that came from.

**Fix.** A login keeps the path too, and reads that file again for a new token.

**Test.** `test_a_login_follows_an_authority_that_is_renewed_in_place` in `tests/net/test_tokens.py`.
