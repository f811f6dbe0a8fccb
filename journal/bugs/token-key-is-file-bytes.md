# A copy of the coordinators' certificate with other white space refused every token

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** The second coordinator's copy had lost its last newline. Nothing showed until a failover.

**Cause.** The signing key was made from the file's bytes.

**Fix.** It is made from the key and the certificate as they were issued. Tokens that 0.4.0 signed with an altered copy stay valid where that copy is.

**Test.** `tests/net/test_tokens.py::test_a_copy_of_the_certificate_with_other_white_space_takes_the_same_tokens`.

**Cost.** None.
