# The bridge leaves a wrong position with good quality

Status: fixed

Rank 1. Found by the testing of the example bridge, on real processes at ad3b774f.

**How it showed.** After an outstation's restart, or a refused interrogation, the group kept "off" while the breaker was on.

**Cause.** The bridge interrogated only at its start, and ignored the outcome.

**Fix.** It interrogates again whenever its picture may be old or has been outranked, and marks the points meanwhile and when it stops.

**Test.** `test_a_doubtful_position_is_marked_until_an_interrogation_has_brought_it` in tests/docs/test_iec104.py.
