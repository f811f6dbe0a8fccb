# A lying survivor keeps one member from delivering its broadcasts

Status: fixed

Rank 1. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** After a forced closing, a liar had one new member hold 16 MB that nobody else got. That member never delivered the liar's next alarm, which the others did.

**Cause.** What no quorum holds is never vouched for or deleted. It made the history overfull, and the whole lane then waited for room.

**Fix.** Claimed streams count only against further claims. Their room is still never given back, which is a known issue.

**Test.** `what_a_lying_survivor_has_claimed_bars_no_later_batch` in `testbed/streams/cases/salvaging.py`, with its mutant. The rest is an expected failure in `tests/controller/streams/test_open_liars.py`.
