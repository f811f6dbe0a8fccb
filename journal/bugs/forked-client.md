# A client that is used after a fork returns other requests' answers

Status: fixed

Rank 1. Found by the testing of the clients (script (`journal/bugs/scripts/clients4/forked_client.py` at 3b2959cd)).

**How it showed.** One client made a call, and then served a `multiprocessing` pool. 8 of 40 searches returned the protocol of another size, with no error.

**Cause.** The processes inherited one kept-alive connection, and read each other's replies.

**Fix.** Each process has connections of its own. It leaves the inherited ones alone, since another thread may have held their lock at the fork.

**Test.** `tests/web/test_forked_client.py`
