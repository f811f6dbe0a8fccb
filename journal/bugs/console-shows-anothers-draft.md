# The console showed one engineer's draft to the next

Status: fixed

Rank 3. Found by the testing of the clients, and repeated in Chromium. It came with the fix for [lost input](console-loses-input.md).

**How it showed.** An engineer's token was revoked while a form was half filled. The next engineer to sign in to that tab got the draft, and the notice of a
request that had had no reply. Opening another engineer's link in the tab did the same.

**Cause.** Only "Sign out" cleared what the tab keeps, so that a draft would outlast a new token. Nothing recorded whose it was.

**Fix.** The tab keeps the engineer's name too, and drops everything when another signs in. No page is drawn until the cluster has said whose the token is.

**Tests.** In [test_console_truth.py](../../tests/web/test_console_truth.py):

- `test_the_next_engineer_in_a_tab_gets_nothing_that_the_last_one_typed`
- `test_a_revoked_token_says_why_and_leaves_no_stale_notice`, in which a draft outlasts its own engineer's new login

The testing of this fix found that a token which was pasted while the cluster did not answer stayed in the sign-in form, for the next engineer to use
(`journal/bugs/scripts/clients5/token_left_in_form.py` at 3b2959cd). Each sign-in now empties the form. It also found that a late reply to the last engineer was shown to the next. Their tests follow in that file.
