# The Check page garbled a saved answer

Status: fixed

Rank 3. Found by the testing of the console in a browser.

**How it showed.** Without a network it gave a syntax error, and with one, nine rows named "plan".

**Cause.** It was sent as a protocol, and the list had no costs.

**Fix.** The page asks for the network. Rows and titles have the origin, and rows the price and delay.

**Tests.** `test_a_partial_answer_says_so_everywhere` in `tests/web/test_console_plans.py`.
