# In a pair, an earlier setting outranks a later, confirmed one when a folder comes back

Status: open

Rank 1. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 has it too.

**How it showed.** A member of a pair restarts while it is cut off, and accepts `limit=old`. It then starts once without its disk and an hour behind, and `limit=new` is confirmed.
At its next start the disk is back. Both members end with `limit=old`. The rules admit this among the things that no runtime can do, but the manual says that versions rise.

**Cause.** One member is a quorum of a pair, so a run signs under a number that no peer has saved. The next run takes a lower one. The returned folder then sends its early batch unchanged.

**What was tried.** No change. A member of a pair must accept alone, and nothing in reach of its next start can know that run's number. The manual now says so.

**Test.** `test_a_pairs_returning_disk_outranks_no_later_confirmed_line` in `tests/controller/simulation/test_starts.py`, expected to fail.
