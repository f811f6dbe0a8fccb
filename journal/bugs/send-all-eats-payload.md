# An ended `send_all` took the program's next alarm

Status: fixed

Rank 1, in 0.6.0. Found by the testing of plain use, on real processes.

**How it showed.** A program streamed from a queue, and called again after a clean restart of its node. Its next alarm reached nobody, with no error.

**Cause.** A thread read the iterator. It outlived the call, and wrote what it took next to the closed socket.

**Fix.** The client has no thread. It takes from an iterator only inside the caller's `next`, once every earlier payload is answered, and connects anew for each. An error lists the payloads in `unanswered`.
The same rewrite counts `timeout` only while an answer is owed, and answers a payload over 1 MiB with `refused` instead of ending the stream.

**What was considered.** Reading ahead in any form. A take that blocks cannot be cancelled, so either a `break` leaves it behind, or a failure goes untold until the next payload comes.
The first fix dated each payload when it was taken, and waited for its confirmation. The testing of that fix showed stale commands that looked fresh, and alarms held up behind a confirmation.
An iterator now takes neither an expiry nor `confirm`.

**Cost.** An iterator gets one payload for each batch, so at most 200 a second. Lists, and the input of `rbfoundry send`, still go out together.

**Test.** `test_a_stream_from_a_queue_loses_no_payload_to_a_restart_or_to_its_own_end` and the next, in `tests/controller/node/test_programs.py`.
