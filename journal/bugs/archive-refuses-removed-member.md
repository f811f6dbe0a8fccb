# `archive` refuses the folder of a member that was still handing over

Status: fixed

Rank 3. Found by reading the upgrade's code.

**How it showed.** What a member that 0.7.0 had just removed alone had accepted could get into no archive.

**Cause.** Only the latest certificate's names were accepted.

**Fix.** Any member of an epoch that the earlier release had not closed is accepted. It is believed for its own broadcasts alone.

**Test.** `test_a_removed_member_that_was_still_handing_over_brings_its_own_broadcasts` in tests/controller/migration/test_slips.py.
