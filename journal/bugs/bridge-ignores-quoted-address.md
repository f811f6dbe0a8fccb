# The bridge ignores slips in its list of points

Status: fixed

Rank 3. Found by the testing of the example bridge, on real processes at ad3b774f.

**How it showed.** An indication whose address was in quotes, or was also another's, was never broadcast, and nothing was logged.

**Cause.** Only the commands were checked.

**Fix.** The whole file is checked at the start. A point that an interrogation does not bring is logged, and marked as invalid.

**Test.** `test_a_slip_in_the_points_is_named` in tests/docs/test_iec104.py.
