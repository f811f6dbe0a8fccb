# A group file of 0.7.0 runs on empty folders

Status: fixed

Rank 3. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** The group worked, but its next certificate needed an archive, which its folders could not give.

**Cause.** Only an old folder asked for the upgrade.

**Fix.** A member without a folder refuses such a file. One that already runs with it goes on.

**Test.** `test_a_group_file_of_0_7_0_does_not_run_on_an_empty_folder` in tests/controller/migration/test_slips.py.
