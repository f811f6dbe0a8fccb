# Lines 1 and 2 between two sites count as one circuit

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** The group was `impossible` under a cut, at half its rent, with no question.

**Cause.** A column with a title such as Line or No. never told rows apart.

**Fix.** It does unless all its numbers differ, as those of rows do.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.
