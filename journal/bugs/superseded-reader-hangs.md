# A reader that loses its name amid a backlog hangs

Status: fixed

Rank 2. Found by the testing of the controllers' programs, on real processes at ad3b774f.

**How it showed.** With 1,000 events waiting, the old reader got about 290, and then neither an event nor `Superseded`.

**Cause.** The node had stopped reading and waited to write its last bytes, while the client was blocked in writing `handled`.

**Fix.** The node shuts its reading side whenever it ends a connection, so the client's write fails, and it reads on.

**Test.** `test_a_client_that_writes_after_it_has_lost_its_name_is_not_blocked` in tests/controller/node/test_receive.py.
