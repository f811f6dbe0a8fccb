# One question of the wrong form stops its whole batch

Status: open

Rank 3. Found by the testing of clients in release 0.8.0.

**How it showed.** A misspelt `prefer` at index 70 of 100 raised `InputError`, and no question was answered.

**Cause.** A part is decoded as a whole.

**Fix.** None yet. The server must decode each question by itself, and the client needs a stand-in for one that it cannot send.

**Tests.** `test_a_question_of_the_wrong_form_is_refused_alone` in [test_client_mistakes.py](../../tests/web/test_client_mistakes.py), expected to fail.
