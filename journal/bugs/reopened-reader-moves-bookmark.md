# A reader that opens its loop again makes another skip commands

Status: fixed

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** An actuator and a historian both read `deliveries()` of one embedded controller. The actuator's loop raises on the first of five commands, and is run again 3 s later. The historian reads under `asyncio.timeout(1)`, so it opens its loop again meanwhile. The actuator never gets any of the five, and no `missed`. Release 0.6.0 has it too.

**Cause.** `Bookmark.held` drops every ended hold when any reader begins. So the historian's new loop takes the place of both its own last loop and the actuator's.

**Fix.** A reader that begins relieves only one ended hold.

**Tests.** `test_a_reader_that_begins_again_takes_only_its_own_place` in `tests/controller/node/test_programs.py`.
