# A paused member skips more slowly than the origin sends

Status: fixed

Rank 2. Found by the testing of controllers against liars.

**How it showed.** With no liar, a member was paused for 10 s while it caught up with a busy origin. It made dozens of short skips, and
lacked the origin's next line after 45 s.

**Cause.** Each skip stopped at a proven slot whose payload was gone, or at the peers' oldest value, which was pruned again before it could
be fetched.

**Fix.** A skip is one jump, and the member asks at once where it lands. If pruning keeps overtaking it, the third skip aims 8 slots higher
and each further one four times as high, up to half of what the peers hold.

**Cost.** Such a skip gives up values that the peers still hold at that moment.

**Tried.** Aiming higher from the second skip lost three values that an idle peer held.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_a_distant_member_does_not_chase_the_oldest_values_of_a_busy_origin`.
