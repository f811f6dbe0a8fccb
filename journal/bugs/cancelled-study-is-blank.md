# A cancelled study shows nothing

Status: fixed

Rank 3. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** A cancel at "35 of 35 variants and 6 of 8 groups answered" left a blank page.

**Cause.** Rows were made only at the end.

**Fix.** A running study saves each group's rows as they change, before the progress that counts them.

**Test.** `test_a_cancel_keeps_the_finished_rows_of_an_unfinished_group` in tests/study/test_under_faults.py, and `test_a_cancel_shows_the_finished_rows` in tests/web/test_console_studies.py.
