# `fleet status` does not show that a group sends only alarms

Status: fixed

Rank 3. Found by the testing of changes beside a dead member.

**How it showed.** The verdict was that of any group with one member down.

**Cause.** It rested on who was up, and those that wait are up.

**Fix.** The verdict is `held up` if a controller warns that it cannot send or confirm. The wait itself stays, since only a strong set can show a member's past.

**Test.** `test_a_group_that_was_changed_beside_a_dead_member_is_held_up_until_it_is_attested` in tests/fleet/status/test_survey.py.
