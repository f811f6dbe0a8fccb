# A merged cell was read by the values under it

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** A cell that showed 2 liars was read as 0, and "N-2" across two columns reached one.

**Cause.** A covered cell's value won, and only digits spread sideways.

**Fix.** The shown value holds for each row and each column of values. A covered value that differs is asked about.

**Test.** `tests/fleet/inventory/test_shown.py`.
