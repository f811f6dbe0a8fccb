# A test of old disks failed now and then

Status: fixed

Rank 3, in the tests. Found by a run of the controller's tests under load.

**How it showed.** `test_a_disk_that_lacks_only_its_last_moments` got an alarm that it rules out.

**Cause.** It silences a member's reports by replacing a method, which had moved to another class. The test then passed only if no report was due in time.

**Fix.** It replaces the method where it is now, and fails if that is gone.

**Test.** `tests/controller/test_old_disks.py` at b61f0fd
