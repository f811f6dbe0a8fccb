# History from before an upgrade comes after later broadcasts

Status: open

Rank 1. Found by the testing of controllers under faults.

**How it showed.** A member sent `breaker7=closed` under 0.5.0, and `breaker7=open` after the upgrade. A peer that then lost its folder got `open` first (`journal/bugs/scripts/nodes/old_history_comes_last.py`).
A new member's order is wrong too. The versions are right.

**Promise.** Each origin's broadcasts come in its order.

**Cause.** `Imported` fetches beside the lanes, and no lane waits for it.
