# The page on learning contradicts its own figures

Status: fixed

Rank 3. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** It said that the policy is on for every family, above one row that was "off". After six wins, its dot lay where "training does harm".

**Cause.** The shipped table comes with one family off. A dot looked the same however wide its interval was.

**Fix.** Such a family is "off from the start". A dot whose interval includes 1 is hollow, and its key says so.

**Test.** tests/web/test_console_lists.py.
