# An upgrade takes another group's archive

Status: fixed

Rank 1. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** South's archive was saved in North's folder of a rollout. It was signed, and North's members gave South's settings to their programs.

**Cause.** The file named no group.

**Fix.** The header and the digest name the group file that the archive was made for. `keys`, the rollout and each member refuse any other. See [the archive's seal](../controller/archive-seal.md).

**Test.** `test_keys_signs_no_archive_that_was_made_for_another_group_file` in tests/controller/migration/test_slips.py.
