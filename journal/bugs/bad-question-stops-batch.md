# One question of the wrong form stopped its whole batch

Status: fixed

Rank 3. Found by the testing of clients in release 0.8.0.

**How it showed.** A misspelt `prefer` at index 70 of 100 raised `InputError`, and no question was answered. So did a number of the wrong type, and a question of over 1 MiB.

**Cause.** A part was encoded and decoded as a whole.

**Fix.** The coordinator decodes each question by itself, and refuses only the one that it cannot read. If the client cannot send a question, it sends the reason in its place, and that becomes the refusal. This includes a limit that is not finite, for which `submit_batch` used to raise.

**Test.** `test_a_question_of_the_wrong_form_is_refused_alone` in [test_client_mistakes.py](../../tests/web/test_client_mistakes.py) has eight kinds of mistake.
