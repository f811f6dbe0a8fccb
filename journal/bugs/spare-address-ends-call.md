# A spare address with an untrusted certificate ended a call that was being served

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** A reply was 0.2 s late, the spare was asked, and `search` exited 2.

**Cause.** A refused certificate was raised at once, and `login` tried only one address.

**Fix.** It is a failure of that address, and bad input only if all are so. `login` tries every address.

**Test.** `tests/web/test_client_faults.py::test_an_untrusted_address_ends_no_call_but_fails_a_login`.

**Cost.** None.
