# A copy of a converted folder sends old broadcasts again

Status: fixed, unless the member signs before a holder of the first ones has answered

Rank 2. Found in the testing of controllers' starts, by reading the code, and shown in simulation.

**How it showed.** A folder was copied between `enrol --resend` and the next start, and restored later. Its broadcasts were delivered again, under new ids.

**Cause.** The copy still had them as unsent.

**Fix.** They are signed before anything else, so the origin drops as many as its lane has grown by, with an alarm.

**Test.** `test_a_copy_from_before_the_first_start_does_not_resend_what_an_upgrade_left` in `tests/controller/simulation/test_starts.py`.
