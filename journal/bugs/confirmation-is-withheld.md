# `send_all` hangs a program that waits for a slow confirmation

Status: open

Rank 2. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A program streams commands from a queue with `confirm=True`, and queues the next when the last is `Confirmed`. The peers are paused for 1 s.
After 20 s the program has only `Accepted`, though all are `up`, a peer has the command, and the node has nothing unconfirmed. The manual gives the rule, but the changelog has no step for it.

**Cause.** After `_CONFIRMING_SECONDS`, a quarter of a second, `NodeClient.send_all` blocks in the iterator, and does not read the socket until the next payload comes.

**Test.** `test_a_slow_confirmation_is_yielded_while_the_source_is_empty` in `tests/controller/runtime/test_streams_and_readers.py`, expected to fail.
