# Logging in again without `--ca` broke every later command

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** `login` said "Logged in" and saved no authority. A damaged login could not be mended by logging in, and a login with one address
left the other with the old token.

**Cause.** It saved its option and not the authority that it had used, and read the old login whether or not it needed it.

**Fix.** It saves the authority in use, passes over a damaged login, and rewrites or removes every file of the login that it replaces.

**Test.** `tests/web/test_client_faults.py::test_logging_in_again_keeps_the_authority_and_mends_a_damaged_login` and
`test_a_login_leaves_no_address_with_the_earlier_token`.

**Cost.** None.
