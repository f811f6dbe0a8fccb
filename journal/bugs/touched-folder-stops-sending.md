# A `chown` that changes nothing stops a member's ordinary broadcasts while three of seven are down

Status: fixed

Rank 2. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A member's folder gets `chown -R` to the owner that it already has, or is backed up with `cp -al`. Later three of seven crash, and the member restarts on that sound folder.
After 40 seconds it is still `recovering`, and has accepted no ordinary broadcast. The manual excepts only a changed owner or mode.

**Cause.** `seal.fingerprint` includes the seal's `st_ctime_ns`, which both commands change, so the folder counts as a copy.

**Fix.** The seal's time of writing is used. A copy into the same files that keeps their times now looks like a disk image.

**Test.** `test_a_copy_of_a_folder_waits_until_it_is_attested` in `tests/controller/runtime/test_confirming.py`.
