# A second cluster's authority breaks the login to the first

Status: open

Rank 3. Found by the testing of the fix for [renewed authorities](login-keeps-old-authority.md).

**How it showed.** An engineer logs in with a downloaded `authority.pem`, and later saves another cluster's under that name. Each command for the first cluster then says that it is not trusted.

**Promise.** `login` keeps a copy of the authority (CHANGELOG.md).

**Cause.** `recall` in `access.py` uses the copy only if the path cannot be read.

**Script.** `scripts/operator7/login_follows_another_authority.py`.
