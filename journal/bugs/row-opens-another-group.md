# A study's row opens and saves another group's plans

Status: fixed

Rank 1. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** With two groups of one shape, the second's row opened the first's page, and saved a plans.json for the first's controllers.

**Cause.** A row linked to its request, which all variants of one shape share.

**Fix.** A row has a page of its own, made from its own design and plans.

**Test.** `test_a_row_opens_and_saves_its_own_groups_plans` in tests/web/test_console_studies.py.
