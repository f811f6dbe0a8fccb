# A file that was chosen again was not read

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** The answer was for the network as it was before the edit.

**Cause.** A browser fires no event for the file that a picker already holds.

**Fix.** The picker is emptied at each choice, and a form waits for the reading. A file that cannot be read leaves no old text.

**Cost.** The picker no longer shows a file's name.

**Tests.** `test_a_file_that_is_chosen_again_is_read_again` in `tests/web/test_console_answers.py`.
