# A member that lacks a wholly pruned lane reports no loss

Status: fixed

Rank 1. Found by the design of the archive's seal.

**How it showed.** A member had the last archived broadcast of every lane, and lacked a lane that all others had pruned. It got no `missed`.

**Cause.** The archive has no trace of such a lane.

**Fix.** The archive lists the tallies of the folders that can lack nothing. A member with another tally reports one `missed`. See [the decisions](../controller/last-gaps-in-changes.md).

**Test.** `test_a_member_that_is_level_in_every_archived_lane_reports_the_lane_that_it_lacks` and the next in tests/controller/migration/test_slips.py.
