# A slow member misses broadcasts once their origin has restarted a few times

Status: fixed

Rank 1. Found by an independent test of the controllers, on real processes.

**How it showed.** Under `crash:3`, a member behind a slow link missed 151 of 159 confirmed files after their origin had restarted five times. The same happened to a member that had once been away for longer than the history.

**Cause.** Each start excused the member's present lag, and signed one batch more. Once the member was at the end of the origin's history, each deletion looked like its progress.

**Fix.** An origin deletes none of its batches that a peer lacks which makes progress, and for three seconds after a start takes every peer for one. While that keeps its history over the limit, it signs no more in that lane. The estimate of each peer's lag stays, since it normally keeps the peer within the other members' histories too. A member at the history's end depends on the origin alone.

**Test.** The last two cases of `testbed/streams/cases/slow_members.py`, with three mutants.
