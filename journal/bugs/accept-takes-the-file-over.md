# `--accept` changes a workbook's owner, and locks its team out

Status: fixed

Rank 3. Found by a comparison with other spreadsheet editors' bug reports.

**How it showed.** A team's workbook became the property of the user who ran the command, and its copy had mode 600.

**Cause.** Only the mode was restored after the rename.

**Fix.** The draft and the copy get the owner, the group, the mode and the extended attributes before the rename. If they cannot, the edit is refused.

**Tests.** `test_the_file_and_its_copy_keep_owner_and_mode` and `test_a_file_that_would_lose_its_mode_is_not_replaced` in tests/study/test_saving.py.

**Cost.** Only a file's owner, or root, can accept a variant into it.
