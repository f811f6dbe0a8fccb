# Headers were not held to 64 KiB, and `Expect` gave a caller without a token many calls

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** A connection's second call was served with 6 MB of headers. With an unknown `Expect`, each call got a 417 and the connection stayed
open.

**Cause.** aiohttp limits each header and not their sum, and answers `Expect` before any middleware.

**Fix.** `net/heads.py` counts a head as it arrives, and the sum is tested again once it is parsed. The 417 ends the connection.

**Test.** `tests/web/test_guards.py::test_headers_are_limited_together` and `test_an_unknown_expectation_ends_the_connection`.

**Cost.** A signed-in caller that sends a head before the last call's reply is held only to aiohttp's 8 MiB until that head is whole. It is then
refused.

**Tried.** A limit on the number of headers cannot give 64 KiB in all and still allow one large header.
