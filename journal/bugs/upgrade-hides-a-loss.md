# A member that lagged in a lane which all folders had pruned reports no loss for it

Status: fixed

Rank 1. Found by the design of the archive, and shown on seven members of 0.3.0.

**How it showed.** The member lacked a's setting, and reported `missed` for b alone.

**Cause.** Losses were reported only for the origins that the archive still had.

**Fix.** A member that lacks the end of any lane of a partial archive also reports one `missed` with no origin. See [the archive's seal](../controller/archive-seal.md).

**Test.** `test_a_member_that_lagged_reports_the_lanes_that_every_folder_has_pruned` in tests/controller/migration/test_slips.py.
