# A link to a plan opened another origin and price

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** A click on 966@16 from n1 gave 121@16 from w1.

**Cause.** The link held only the key, which plans from several origins and tariffs share.

**Fix.** It also holds the request, the origin and the costs, and the catalog finds that entry. A bare key's page shows no prices, and says what it is.

**Tests.** `test_a_plans_link_opens_its_own_origin_and_price` in `tests/web/test_console_plans.py`.
