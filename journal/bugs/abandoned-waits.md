# One engineer's abandoned waits stopped everyone's

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** After 17,000 calls with `wait=60` whose connections closed at once, every other wait got a 503 for a minute.

**Cause.** A call outlived its connection, which is what the gate counts, and all waits share one limit.

**Fix.** A call ends with its connection. The coordinator waits at the ledger for 5 s at a time, since the ledger holds a read to its end.

**Test.** `tests/web/test_guards.py::test_a_wait_ends_with_its_connection` and `test_a_wait_goes_on_past_one_read_of_the_ledger`.

**Cost.** One more read each 5 s of a wait. A caller that closes before the reply cannot count on its command being saved.
