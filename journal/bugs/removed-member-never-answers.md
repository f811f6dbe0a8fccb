# At a removed member, a wait for a confirmation lasts until it stops

Status: fixed

Rank 3. Found by reading the code.

**Cause.** A removed member counts no receipts, and may run for long if it cannot hand over.

**Fix.** After ten seconds it reports its waiting broadcasts as `unconfirmed`. It still hands them over.

**Test.** `test_a_removed_member_that_cannot_leave_gives_up_its_lines` in `tests/controller/simulation/test_starts.py`.
