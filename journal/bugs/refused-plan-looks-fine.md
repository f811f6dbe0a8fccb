# A plan that nodes refuse looked fine

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** A floodable plan's key had a green page with no notice.

**Cause.** Only checks called `slips`.

**Fix.** The pages of keys and checks, and `show`, put its notes first. The title has a badge too.

**Tests.** `test_a_plan_that_nodes_refuse_says_so_first` in `tests/web/test_console_plans.py`.
