# An `--accept` that changes two CSV files loses a save that is made during its syncs

Status: fixed

Rank 1. Found by a new user's test of studies.

**How it showed.** A row that was saved just as the command ended was in neither `links.csv` nor its copy. The window was three syncs long.

**Cause.** The mark that guards a change of two files was written after the last check for a save.

**Fix.** The copies and the mark are written first, and removed on a refusal. Only the renames follow the check.

**Test.** `test_a_save_during_the_syncs_before_two_files_are_replaced_is_kept` in [test_saving.py](../../tests/study/test_saving.py).
