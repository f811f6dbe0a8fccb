# `send_all` makes commands look fresh that waited for a paused node

Status: fixed

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** A program streams five commands from a queue through `send_all(..., expires_in=2)` while its node is paused for 6 s. Four reach a peer as `delivery`, over 6 s after they were queued. In release 0.6.0 none comes as a late `delivery`.

**Cause.** `NodeClient.send_all` leaves payloads in the iterator until the last is answered, and reads the clock when it takes each. So the time spent waiting for the node no longer counts towards an expiry. The manual says when a payload is taken, but not what that does to its expiry.

**Fix.** `send_all` refuses an expiry for an iterator, before it takes anything. Dating a payload when it was taken, or when its source last seemed empty, was a guess that failed both ways.

**Cost.** Such a program must pass a list, or call `send` as each payload is made.

**Tests.** `test_an_iterator_takes_no_expiry_or_confirmation_and_loses_no_payload_to_the_refusal` in `tests/controller/node/test_programs.py`.
