# `--accept` changes the links of a group on an ignored sheet

Status: fixed

Rank 1. Found by reading the code of 0.10.0, and reproduced by its test.

**How it showed.** A link was replaced for one group, though a group on a sheet that was ignored used it too.

**Cause.** The draft was compared only for the groups that had been read.

**Fix.** Each other sheet is read with the links, before and after the edit. A group there may not change, unless it has the name of one that is read, as in an old copy.

**Test.** `test_a_link_of_a_group_on_an_ignored_sheet_is_not_changed` in tests/study/test_saving.py.
