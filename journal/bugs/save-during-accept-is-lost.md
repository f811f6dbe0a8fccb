# A save during `--accept` is lost

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** A workbook that was saved while the command ran went back to an earlier state, under "nothing was changed".

**Cause.** The command replaced the file without looking at it again, checked it afterwards, and undid the edit by writing the old bytes.

**Fix.** The draft is checked in memory. The file is replaced last, and only if it and the other tables that were read still have their bytes. A file that a spreadsheet program has open is refused. See [the design of accepting](../networks/accepting.md).

**Tests.** `test_a_save_during_the_check_is_kept` and `test_a_file_that_is_open_or_has_two_names_is_not_replaced` in tests/study/test_saving.py.
