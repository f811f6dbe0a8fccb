# Rivals that name different operators call each other liars

Status: fixed

Rank 3. Found by the testing of changes and liars on real nodes.

**How it showed.** A member with a discarded epoch showed three correct peers as `liar`.

**Cause.** Only the last certificates are compared, and each seemed unsigned to the other side.

**Fix.** A peer whose certificate does not follow is `refused`, with an alarm.

**Tests.** `test_rivals_that_name_different_operators_show_each_other_as_refused` in `tests/controller/machine/test_mistakes.py`.
