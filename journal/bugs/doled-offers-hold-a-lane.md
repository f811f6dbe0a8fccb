# A liar that offers one slot at a time holds up a returning member's lane

Status: fixed

Rank 2. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** One correct member had deleted old alarms that another still kept. The returning member got 6 of 101 in 100 seconds, and no new one.

**Cause.** It needs the liar's offer for each such slot, and waits 20 seconds anew for each before it skips.

**Fix.** The time that a peer's offers have taken is its debt, and each offered slot pays back an eighth of a second. One allowance for all slots would also run out for a slow correct holder, and turn a delay into a loss. A correct peer offers up to 256 slots at once, and so never has a debt. A Byzantine one must offer 80 slots for each 20 seconds that it takes.

**Test.** The first two cases of `testbed/streams/cases/sources.py`, with their mutants.
