# Stalled readers use up a node's files

Status: fixed

Rank 2. Found by the testing of the controllers' programs, on real processes at 2dc7b965.

**How it showed.** Beside 508 stalled readers, a member of ten had 1,024 files open, and answered neither an alarm nor a request for health.

**Cause.** A stalled reader holds a socket and a spool file, and `node` kept the usual soft limit.

**Fix.** `node` raises its limit, and has only as many places for clients as the limit allows.

**Test.** `test_stalled_readers_do_not_use_up_the_nodes_files` in tests/controller/node/test_receive.py.
