# `send_all` makes stale commands fresh if its source works for over 1 ms

Status: open

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** Five commands with `expires_in=2` wait in a queue while the node is paused for 6 s. The generator that reads the queue spends 3 ms on each.
Four reach a peer as `delivery`. Without the 3 ms, all five are `expired`.

**Cause.** `_dated` in `controller/client.py` takes any delay over `_READY_SECONDS` to mean that the source was empty, and dates the whole backlog anew.

**Test.** `test_brief_work_in_the_source_does_not_renew_a_waiting_payload` in `tests/controller/runtime/test_streams_and_readers.py`, expected to fail.
