# A liar has a member take its own old stream for a restore

Status: fixed

Found by an independent reading of the rules, and shown in the simulator.

**How it showed.** After 33 starts and a closing, a Byzantine member showed b the first stream that b had opened. A command that b's program had yet to read then came as `replayed`.

**Cause.** The closing had deleted that stream, and a folder remembers only 32 starts. So it seemed to be another folder's, and b doubted its readers' positions.

**Fix.** A closed epoch's stream casts that doubt only if it is above the folder's last. A run that a restore has lost has such a stream.

**Test.** `a_liar_that_shows_a_members_own_old_stream_replays_nothing` in `testbed/streams/cases/receipts.py`, with its mutant.
