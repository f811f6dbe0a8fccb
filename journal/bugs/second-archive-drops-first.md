# A second archive that lacks the first is signed

Status: fixed

Rank 1. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** The second archive was made with the group file from before the upgrade, and without `--earlier`. The returning member never got a setting that only the first had.

**Cause.** The only guard was in `archive`, and depended on which group file it was given.

**Fix.** An archive can be signed only after the group file that it was made with, and `archive` keeps all of any archive which that file names. See [the archive's seal](../controller/archive-seal.md).

**Test.** `test_keys_signs_a_second_archive_only_if_it_has_the_first` in tests/controller/migration/test_slips.py.
