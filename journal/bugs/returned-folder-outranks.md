# In a pair, an earlier setting outranks a later, confirmed one when a folder comes back

Status: fixed if the partner's clock is right; open if both clocks went back, nothing shows that one did, or the first was ahead

Rank 1. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 has it too.

**How it showed.** A member of a pair restarts while it is cut off, and accepts `limit=old`. It then starts once without its disk and an hour behind, and `limit=new` is confirmed.
At its next start the disk is back. Both members end with `limit=old`. The rules admit this among the things that no runtime can do, but the manual says that versions rise.

**Cause.** One member is a quorum of a pair, so a run signs under a number that no peer has saved. The next run takes a lower one. The returned folder then sends its early batch unchanged.

**Fix.** Where a quorum may all fail, a run takes its partner's time if its own clock is [known to have gone back](fast-clock-lets-old-setting-win.md).

**What is left.** The two runs exchange no message, so nobody can tell this story from one in which the lone run came second. A version is fixed when it is signed, so one of the two stories must go wrong.
Ranking a lone run below every later confirmed one would end this bug. But a replaced device's alarm, sent while its partner is away, would then rank below all its old ones with every clock right. That takes fewer faults, and [a milder rule failed too](lone-line-outranks-confirmed.md).

**Test.** `test_a_pairs_returning_disk_outranks_no_later_confirmed_line` in `tests/controller/simulation/test_starts.py`. The case of both clocks is expected to fail.
