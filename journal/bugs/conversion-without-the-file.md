# A folder with more than the archive is converted without the file

Status: fixed

Rank 1. Found by the design of the archive's seal.

**How it showed.** The member ran, and its surplus could get into no later archive unless a copy had been kept.

**Cause.** Without the file, a folder knows only the archive's digest.

**Fix.** Such a folder is refused, unchanged, unless its broadcasts have that very digest, or it has none. A member that lagged therefore needs the file at its first start.

**Test.** `test_a_folder_that_has_more_than_the_archive_is_not_converted_without_the_file` in tests/controller/migration/test_slips.py.
