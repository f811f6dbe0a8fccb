# A second cluster's authority breaks the login to the first

Status: fixed

Rank 3. Found by the testing of the fix for [renewed authorities](login-keeps-old-authority.md).

**How it showed.** An engineer logs in with a downloaded `authority.pem`, and later saves another cluster's under that name. Each command for the first cluster then says that it is not trusted.

**Promise.** `login` keeps a copy of the authority (CHANGELOG.md).

**Cause.** `recall` in `access.py` uses the copy only if the path cannot be read.

**Script.** `journal/bugs/scripts/operator7/login_follows_another_authority.py` at 3b2959cd.

**Fix.** The saved token goes with the saved copy. Only another token makes a client read the original file again, since a renewal brings new tokens.

**Test.** `test_a_login_follows_an_authority_that_is_renewed_in_place` in `tests/net/test_tokens.py`.
