# After a forced closing, one liar makes correct members skip what their peers hold

Status: fixed

Rank 1. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** A survivor said that it had passed and deleted a million slots of a correct origin's old stream. The new members lost five confirmed broadcasts. A member that was added later delivered nothing of that origin, and reported no `missed`.

**Cause.** A member skipped to the start of any survivor's history, on that survivor's word. A skip drops what is not yet delivered, and ends the serving of older batches.

**Fix.** The member first fetches the survivor's oldest batch, or one that comes after the stream, since the origin's signature proves the slot. It also delivers what it has before it skips. A stream that a lone holder has wholly deleted is now reported only if a later batch names it.

**Test.** `a_lying_survivor_makes_nobody_skip` in `testbed/streams/cases/salvaging.py`, with its mutant.
