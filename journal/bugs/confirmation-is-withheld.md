# `send_all` hangs a program that waits for a slow confirmation

Status: fixed

Rank 2. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A program streams commands from a queue with `confirm=True`, and queues the next when the last is `Confirmed`. The peers are paused for 1 s.
After 20 s the program has only `Accepted`, though all are `up`, a peer has the command, and the node has nothing unconfirmed. The manual gives the rule, but the changelog has no step for it.

**Cause.** After `_CONFIRMING_SECONDS`, a quarter of a second, `NodeClient.send_all` blocks in the iterator, and does not read the socket until the next payload comes.

**Fix.** `send_all` refuses `confirm` for an iterator, before it takes anything. The timer is gone. A list, `send`, and the input of `rbfoundry send` all give confirmations.

**What was considered.** To yield a confirmation while an iterator blocks, a thread must wait in that iterator. Such a wait cannot be cancelled, so a program that then leaves its loop loses its next payload to the thread. To wait for each confirmation first holds back alarms.

**Cost.** Such a program must pass a list, or call `send`.

**Tests.** `test_an_iterator_takes_no_expiry_or_confirmation_and_loses_no_payload_to_the_refusal` and the next, in `tests/controller/node/test_programs.py`.
