# An archive that is older than the folders is accepted

Status: fixed

Rank 1. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** The group ran on after its archive was made. All converted, and a member that had been away lacked a confirmed setting for good.

**Cause.** A conversion compared only the folder's unconfirmed broadcasts with the file.

**Fix.** It compares all that the folder has delivered or holds. A folder that has more is refused, unchanged, until a second archive has it. See [the archive's seal](../controller/archive-seal.md).

**Test.** `test_a_folder_that_has_more_than_the_archive_waits_for_a_second_one` in tests/controller/migration/test_slips.py.
