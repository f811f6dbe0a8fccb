# "Up to n/3 byzantine" was three liars

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** So was "f+1 crashes" one crash, and "Byzantine (n=4)" four liars.

**Cause.** Signs were dropped, and "n 3" was the contingency N-3.

**Fix.** The [grammar](stray-or-weakens-model.md) keeps signs. A number with the unit of another column, and `4.000` steps, are asked about too.

**Test.** `tests/fleet/inventory/test_kinds.py`.
