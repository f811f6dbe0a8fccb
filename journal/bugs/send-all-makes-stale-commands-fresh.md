# `send_all` makes commands look fresh that waited for a paused node

Status: fixed

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** A program streams five commands from a queue through `send_all(..., expires_in=2)` while its node is paused for 6 s. Four reach a peer as `delivery`, over 6 s after they were queued. In release 0.6.0 none comes as a late `delivery`.

**Cause.** `NodeClient.send_all` leaves payloads in the iterator until the last is answered, and reads the clock when it takes each. So the time spent waiting for the node no longer counts towards an expiry. The manual says when a payload is taken, but not what that does to its expiry.

**Fix.** A payload that was ready is as old as the moment when its source was last empty. A wait of over 1 ms counts as empty.

**Tests.** `test_a_payload_that_was_ready_is_as_old_as_its_source_was_last_empty` in `tests/controller/runtime/test_programs.py`.
