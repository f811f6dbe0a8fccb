# `--accept` misses a save of the group's network file

Status: fixed

Rank 1. Found by a second new user's test of studies.

**How it showed.** A delay was corrected in `net.toml` while the command ran. The group was moved to a new file that lacked the correction.

**Cause.** The last check for a save knew only the spreadsheets.

**Fix.** It also knows every network file that the inventory names. Those are read before the inventory's last reading, so no save falls between the two.

**Test.** `test_a_save_of_the_network_file_during_the_check_is_not_left_behind` in [test_saving.py](../../tests/study/test_saving.py).
