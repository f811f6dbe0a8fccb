# The list of requests showed the wrong winner

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** A request for the fastest was listed with its cheapest protocol.

**Cause.** The template took the first of the front.

**Fix.** It calls `leader`, as the request's page and the command line do. The columns name their units.

**Tests.** `test_the_list_shows_the_winner` in `tests/web/test_console_answers.py`.
