# `send_all` makes stale commands fresh if its source works for over 1 ms

Status: fixed

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** Five commands with `expires_in=2` wait in a queue while the node is paused for 6 s. The generator that reads the queue spends 3 ms on each.
Four reach a peer as `delivery`. Without the 3 ms, all five are `expired`.

**Cause.** `_dated` in `controller/client.py` takes any delay over `_READY_SECONDS` to mean that the source was empty, and dates the whole backlog anew.

**Fix.** `send_all` refuses an expiry for an iterator, before it takes anything. Dating a payload when it was taken, or when its source last seemed empty, was a guess that failed both ways.

**Cost.** Such a program must pass a list, or call `send` as each payload is made.

**Tests.** `test_an_iterator_takes_no_expiry_or_confirmation_and_loses_no_payload_to_the_refusal` in `tests/controller/node/test_programs.py`.
