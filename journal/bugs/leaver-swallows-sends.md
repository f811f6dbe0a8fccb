# A removed member that waits to hand over leaves sends unanswered

Status: open

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** c is removed from a group of three while a is down, so it stays to hand over. An urgent send on its socket gets no answer and no hang-up in 40 s. Its warnings say that the old epoch "runs until a quorum is ready for the new", although the new one has begun and c delivers nothing. Only an alarm, after ten seconds, names the removal. In release 0.6.0 the member exits, so the program is told at once.

**Cause.** While `Rules.leaving` is set, no rule runs, but the runtime still takes broadcasts. Nothing answers them until the member exits, which a dead peer puts off until the closing. `machine/health.py` does not know this state.
