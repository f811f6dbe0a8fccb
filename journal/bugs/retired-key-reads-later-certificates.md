# A replaced key can read all later certificates

Status: fixed

Rank 3. Found by the design of the handshake.

**How it showed.** A stolen member's key or status key got every later roster, with its addresses.

**Cause.** Any key that a certificate had ever named was shown them all.

**Fix.** A key that is written off or replaced sees the certificate that says so, and no later one. A removed key that is not written off still sees them, since it needs the closing and whatever that rests on.

**Test.** `test_a_key_that_was_replaced_learns_of_that_and_of_no_later_certificate` in tests/fleet/status/test_survey.py.
