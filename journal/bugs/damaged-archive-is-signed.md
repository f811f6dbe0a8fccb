# An archive with a flipped bit is signed

Status: fixed

Rank 1. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** One bit flipped between `archive` and `keys`. A member that had lagged delivered `set:limit=90` under the id of `set:limit=80`.

**Cause.** The digest was computed from whatever the file held, and logs were matched with it by origin and version alone.

**Fix.** The file ends with its digest. A folder refuses an archive that gives one of its broadcasts another payload, which also guards the files of 0.8.0. See [the archive's seal](../controller/archive-seal.md).

**Test.** `test_no_flipped_bit_and_no_cut_goes_unnoticed` in tests/controller/migration/test_slips.py.
