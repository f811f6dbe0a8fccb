# An `--accept` that is killed leaves an edit which it would have refused

Status: fixed

Rank 3. Found by the testing of studies in release 0.8.0.

**How it showed.** After SIGTERM, a link that a second group needed stayed retired.

**Cause.** The real file was changed first and checked afterwards.

**Fix.** Nothing that the inventory names changes until the draft has passed.

**Tests.** `test_no_file_changes_before_the_draft_has_passed` in tests/study/test_saving.py.
