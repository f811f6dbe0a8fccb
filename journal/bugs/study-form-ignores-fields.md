# With a workbook, the form's faults and delay are ignored

Status: fixed

Rank 1. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** `crash:2` and 5 ms gave `found`, under the workbook's `byzantine:1` within 40 ms.

**Cause.** The form sent those fields only with a network file.

**Fix.** The form refuses fields that do not apply, and names the what-if that asks the same. That holds for a mapping file beside a network file too.

**Test.** `test_a_workbook_is_not_sent_with_fields_that_it_would_ignore` in tests/web/test_console_studies.py.
