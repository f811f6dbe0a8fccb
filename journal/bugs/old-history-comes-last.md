# History from before an upgrade comes after later broadcasts

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** A member sent `breaker7=closed` under 0.5.0, and `breaker7=open` after the upgrade. A peer that then lost its folder got `open` first (`journal/bugs/scripts/nodes/old_history_comes_last.py` at 3b2959cd).
A new member's order is wrong too. The versions are right.

**Promise.** Each origin's broadcasts come in its order.

**Cause.** `Imported` fetches beside the lanes, and no lane waits for it.

**Fix.** On a folder that was not converted, a lane's first delivery waits until the peers' lists have been read past that lane. Sources that may all be liars are waited for only while they supply broadcasts.

**Cost.** Such a member's first delivery in a lane, an alarm too, comes after that history. A member that was behind at the upgrade does not wait, or every upgrade of a full history would hold alarms up. It gets what it lacked as `replayed`, perhaps after later broadcasts.

**Test.** `test_an_empty_folder_gets_an_origins_old_broadcasts_before_its_later_ones` in `tests/controller/machine/test_imported.py`.
