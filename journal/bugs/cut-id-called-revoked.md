# `token --revoke` calls a token revoked when given the first 12 digits of its id

Status: fixed

Rank 3. Found by testing the recent fixes to tokens.

**Promise.** Once `--revoke` returns, no coordinator serves the token, and a mistyped token or id is refused.

**How it shows.** An id now has 18 digits, and had 12 up to 0.4.0. Given the first 12, as by a script or a register with a field of that width, the command
prints "Token ... is revoked." and exits with 0, and the token goes on working. Standard error says only that an id from 0.4.0 cannot be checked.
`journal/bugs/scripts/clients/cut_id_called_revoked.py` at 3b2959cd shows it.

**Cause.** `Tokens.require_own` in `net/tokens.py` takes any 12 digits for an old id, and `Tokens.holder` looks up only the whole id among the revocations.
The last six digits follow from the first 12, so `holder` could look up both.

**Fix.** `holder` looks up the first 12 digits too.

**Test.** `test_the_first_twelve_digits_of_an_id_revoke_its_token` in `tests/net/test_tokens.py`.
