# A confirmed command came late after a restore

- **Found by:** The review of the controller's listed choices, on real processes. Seed 32021528 showed it for a second copy.
- **How it showed:** Members that had been cut off got it as `late`, and never carried it out.
- **Cause:** A start signed once a quorum listed its stream.
- **Fix:** All but alarms wait for a strong set and for their past. See [the design](../controller/trusting-no-start.md).
- **Test:** `an_image_sends_no_command_beside_those_that_lack_its_last` and its neighbours in `testbed/streams/cases/starts.py`, and `tests/controller/node/test_alarms_pass.py`.
