# `send_all` lets fresh payloads expire, with no fault

Status: fixed

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A generator makes each reading when it is asked. The program passes it to `send_all(..., expires_in=2)`, and sleeps 0.2 s after each answer.
All 40 are accepted. A peer gets the first 10 as `delivery`, and all later ones as `expired`, though each was made just before it was sent.

**Cause.** `_dated` in `controller/client.py` reads the clock only when the iterator has taken over 1 ms. Every payload of a quick generator therefore has the time of the stream's start.
Timing cannot show a payload's age: let the program give the time, or refuse `expires_in` with an iterator.

**Fix.** `send_all` refuses an expiry for an iterator, before it takes anything. Dating a payload when it was taken, or when its source last seemed empty, was a guess that failed both ways.

**Cost.** Such a program must pass a list, or call `send` as each payload is made.

**Tests.** `test_an_iterator_takes_no_expiry_or_confirmation_and_loses_no_payload_to_the_refusal` in `tests/controller/node/test_programs.py`.
