# One reset ends an origin's wait for a slow member

Status: fixed

Rank 1. Found by the testing of controllers' streams on slow links and small disks, on ad3b774f.

**How it showed.** After a reset of 0.1 s, a connected member missed 175 of 400 confirmed broadcasts.

**Cause.** The origin forgot the weights below the stable count as soon as the link was gone, and waited for no peer below that.

**Fix.** The origin measures each peer's lag over the whole lane, and waits for any that moves. See [the decision](../controller/bare-words.md).

**Test.** `a_slow_member_is_waited_for_through_resets` in `testbed/streams/cases/slow_members.py`, with its mutant.
