# A member on a slow link skips what six peers hold

Status: fixed

Rank 1. Found by the testing of controllers' streams on slow links and small disks, on ad3b774f.

**How it showed.** Behind a link of 1 Mbit/s, a member reported 9 of 42 confirmed broadcasts as `missed`.

**Cause.** Offers waited behind bodies, and three time-outs counted as proof that nobody served the slot.

**Fix.** Offers pass bodies. A member waits without limit while an honest set in reach claims the slot. See [the decision](../controller/bare-words.md).

**Test.** `a_member_waits_for_an_honest_set_however_slow` in `testbed/streams/cases/slow_members.py`, with its mutant.
