# Offered files went with the next request too

Status: fixed

Rank 3. Found by the testing of the console in a browser.

**How it showed.** They stayed ticked without their names, and failed ones were in a closed card.

**Cause.** They were part of the form's draft.

**Fix.** They leave the draft once the request is saved. The form names them, and the card opens if one is refused.

**Tests.** `test_files_are_offered_to_one_request_and_failures_are_in_view` in `tests/web/test_console_answers.py`.
