# Retiring one of two circuits makes the group unreadable

Status: fixed

Rank 3. Found by a review of the fixes to studies and the reader of links.

**How it showed.** The reader said that the link both exists and is retired.

**Cause.** That check ignored the circuits' ids.

**Fix.** It uses the same test of ids as the adding up of circuits.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.
