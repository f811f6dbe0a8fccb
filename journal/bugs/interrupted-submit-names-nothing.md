# Ctrl-C in `submit` leaves a request open and unnamed

Status: fixed

Rank 3. Found by the testing of clients in release 0.8.0.

**How it showed.** With a late reply, `submit` and `audit` exited with 130 and printed nothing.

**Cause.** The id was made inside the call that was interrupted.

**Fix.** Both commands make the id first, and name it. Naming it in every call was tried, but `search` then spoke of a request that it had just cancelled.

**Tests.** `test_ctrl_c_before_the_first_reply_names_the_work` in [test_client_mistakes.py](../../tests/web/test_client_mistakes.py).
