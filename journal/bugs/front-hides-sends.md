# A front of plans hid its third cost

Status: fixed

Rank 3. Found by the testing of the console in a browser.

**How it showed.** 186@35 stood beside 111@16 as unbeaten.

**Cause.** Sends were never shown.

**Fix.** The console, `atlas` and `show` print them.

**Tests.** `test_a_plans_link_opens_its_own_origin_and_price` in `tests/web/test_console_plans.py`.
