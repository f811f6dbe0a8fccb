# A member never gets what the archive left out, and reports nothing

Status: fixed

Rank 1. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** Among liars, the archive was made from two folders, of which one had a confirmed setting. The other member never got it, and had no `missed`.

**Cause.** What was left out only set one flag, which made a member report a loss only if it lacked the last archived broadcast of a lane.

**Fix.** The archive names each broadcast that it leaves out. A member that lacks one reports `missed` for its origin, and a second archive can still bring it. See [the archive's seal](../controller/archive-seal.md).

**Test.** `test_what_the_archive_has_left_out_is_missed_until_a_second_one_brings_it` in tests/controller/migration/test_slips.py.
