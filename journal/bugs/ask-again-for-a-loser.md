# An answer advised asking again for a protocol that would not win

Status: fixed

Rank 3. Found by the testing of the console in a browser.

**How it showed.** Asking again for the fastest gave the same winner.

**Cause.** The advice ignored the preference.

**Fix.** It compares the two as the question does, and says to ask for the cheapest.

**Tests.** `test_asking_again_is_not_advised_for_what_would_not_win` in `tests/web/test_console_answers.py`.
