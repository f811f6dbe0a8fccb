# A liar that offers one slot at a time holds up a returning member's lane

Status: open

Rank 2. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** One correct member had deleted old alarms that another still kept. The returning member got 6 of 101 in 100 seconds, and no new one.

**Cause.** It needs the liar's offer for each such slot, and waits 20 seconds anew for each before it skips.

**Fix.** None yet. One allowance for all slots would also run out for a slow correct holder, and turn a delay into a loss.

**Test.** An expected failure in `tests/controller/streams/test_open_liars.py`.
