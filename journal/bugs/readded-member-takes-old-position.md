# A member that is added again accepts its lost folder's positions

Status: fixed

Rank 1. Found by the testing of the controllers' programs, on real processes at ad3b774f.

**How it showed.** A program's position 10 was taken for the tenth event of the new folder, and five confirmed settings never reached it.

**Cause.** Every folder that began with `--first-start` numbered its positions from 1.

**Fix.** Such a folder begins at a random point, as every later start does, and only 0 is common to all. Doing so only for a name that the certificates had seen before would have left the same loss in a group that is made anew.

**Test.** `test_one_first_start_refuses_the_positions_of_another` in tests/controller/log/test_new_readers.py.
