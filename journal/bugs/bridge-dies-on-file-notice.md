# The bridge crashes on a message that it has no use for

Status: fixed

Rank 2. Found by the testing of the example bridge, on real processes at ad3b774f.

**How it showed.** A notice of a disturbance record ended it twice, and the change behind the notice was lost.

**Cause.** The library raises an error for each type that it does not model.

**Fix.** The bridge logs such a message, and goes on.

**Test.** `test_a_message_that_the_library_cannot_decode_is_skipped` in tests/docs/test_iec104.py.
