# On a large ledger a filtered `requests` piled up, and then failed

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** With 250,000 requests the scan took 21 s, and the command exited 1 after 151 s.

**Cause.** The client took 3 s of scanning for silence and asked again, and no abandoned scan was stopped.

**Fix.** The client asks for a second of scanning at a time, and goes on where that stopped. A scan ends with its connection.

**Test.** `tests/web/test_guards.py::test_a_long_scan_is_served_in_parts_and_nothing_is_scanned_twice`.

**Cost.** Two new HTTP headers, which callers may ignore.
