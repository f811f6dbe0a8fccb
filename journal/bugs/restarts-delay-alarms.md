# After many restarts, alarms wait up to 30 seconds

Status: open

Found by the review of the controller's listed choices, on real processes.

**How it showed.** After 300 starts under `byzantine:2`, with every peer up, the alarms of two more starts waited 12 and 30 seconds.

**Cause.** Each start opens a stream. `Listing._pace` takes 256 on an origin's own word, and then one every 30 seconds, even if all were empty.

**Fix left to try.** Let a new stream take the place of an empty one.

**Test.** `test_an_alarm_does_not_wait_after_many_restarts` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
