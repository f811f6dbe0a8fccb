# `token --revoke` called a mistyped id revoked

Status: fixed

Rank 2. Found by a review of the documents against the promises.

**How it showed.** The command said that the token was revoked, and the token went on working.

**Cause.** Tokens are not stored, and any 12 hexadecimal digits were an id.

**Fix.** A new token's id has 6 more digits, which sign the first 12, and `--revoke` refuses one that does not fit. An id of an older token cannot be
checked, and the command says so; the whole token can. Tokens still do not expire, which nothing promises.

**Test.** `tests/net/test_tokens.py::test_a_mistyped_id_is_refused`.

**Cost.** Ids have 18 digits.
