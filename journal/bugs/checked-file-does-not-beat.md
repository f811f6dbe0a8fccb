# An answer says that a checked file beats it, though the file is slower or unusable

Status: fixed

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** An answer of 3 steps to `--prefer fastest` warned that a checked file of 6 steps "beats this answer". A floodable file got the same warning, with "Offer it with a request to use it", even in the answer that refused that offer.

**Promise.** What an answer says is true.

**Cause.** `checked.better` compares messages whatever the request prefers, and `checked.note` indexes every pass. Only the cheapest is named, so a floodable file also hides a usable one.

**Fix.** A floodable file is never named, and a cheaper one only if the request prefers the cheapest or has no answer.

**Test.** `test_a_checked_file_that_would_not_win_is_not_named`.

**Script.** `journal/bugs/scripts/answers/checked_file_does_not_beat.py` at 3b2959cd.
