# An open page went on saying "verified" after a withdrawal

Status: fixed

Rank 1. Found by the testing of the console.

**How it showed.** Only a reload showed the retraction.

**Cause.** The page of a closed request, a key or a finished check never refreshed.

**Fix.** They refresh every two seconds.

**Test.** `tests/web/test_doubted_answers.py::test_an_answers_open_page_shows_its_retraction` and `test_a_keys_open_page_shows_its_dispute`, in
Chromium.

**Cost.** One read every two seconds for each visible page.
