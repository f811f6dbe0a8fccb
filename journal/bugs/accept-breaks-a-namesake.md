# `--accept` drops a link of a group on an unread sheet

Status: fixed

Rank 3. Found by a new user's test of studies, in the new guard for unread sheets.

**How it showed.** The sheets North and South each had a "Ring 1". An accept for North's dropped a link that South's needed, with no warning. So did one whose `--column` named a title that South lacked.

**Cause.** The guard took every group of the same name for an old copy. It also read the other sheet with this one's `--column`, and took the error to mean that it had no groups.

**Fix.** A copy must have the same controllers and network too. Sharing one controller's name was enough at first, until a second test numbered both rings from RTU-1. An unread sheet is read both with and without the named columns.

**Tests.** `test_a_link_of_a_group_on_an_ignored_sheet_is_not_changed` and the two after it, in [test_saving.py](../../tests/study/test_saving.py).
