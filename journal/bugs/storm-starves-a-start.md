# A member that restarts behind a slow link gets no alarm while others broadcast

Status: fixed

Rank 2. Found by the testing of controllers' streams on slow links and small disks, on ad3b774f.

**How it showed.** For 40 s of ordinary load, the member accepted nothing and delivered no alarm.

**Cause.** Counts waited behind ordinary votes, and a first status ended only when no vote at all was owed.

**Fix.** Counts and requests go before ordinary votes. A status waits only for the votes that were owed when it began. An alarm still waits for the frame that is on the link.

**Test.** `a_member_starts_amid_more_votes_than_its_link_carries` in `testbed/streams/cases/slow_members.py`, with its mutant.
