# `fleet` asks for retracted plans without end

Status: fixed

Rank 2. Found by reading the code of 0.10.0, and reproduced by its test.

**How it showed.** If each answer was retracted before the next was read, the command never ended.

**Cause.** Nothing counted the repeats.

**Fix.** It asks again three times. The group is then `unfinished`, with the reason, and not `none-found`.

**Test.** `test_plans_that_are_always_retracted_leave_their_group_unfinished` in tests/fleet/answers/test_asking.py.
