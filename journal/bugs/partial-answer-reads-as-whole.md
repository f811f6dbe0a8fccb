# A partial answer read as complete

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** With plans for six of nine origins, the page spoke of every origin, and `check` passed the saved file.

**Cause.** The page built a file of its own without `unserved`, and no reader looked at that field.

**Fix.** The page saves what `search --out` does. The shared sentences count the origins, and `check`, `live`, `export` and the Check page name those that are missing.

**Cost.** `check` exits with 20 for such a file.

**Tests.** `test_a_partial_answer_says_so_everywhere` in `tests/web/test_console_plans.py`.
