# An impossible row opens a page that says found

Status: fixed

Rank 1. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** A group with plans from two of its six origins opened as `found`, with "2 of 2 origins have a proven plan".

**Cause.** The row linked to the request for the origins that no theorem rules out. A request's heading did not say that it covers only some origins.

**Fix.** The row's own page has the row's verdict, and counts all origins. The page and the list of requests mark each request that covers only some.

**Test.** `test_an_impossible_row_opens_a_page_that_says_so` in tests/web/test_console_studies.py.
