# A broadcast that enough members hold is given up, or never gets a verdict

Status: fixed

Rank 2. Found by the simulator (hard seeds 490000440, 600321549 and 600332795).

**How it showed.** With short histories, an origin reported `unconfirmed` for a line that all had delivered, or left lines waiting for good.

**Cause.** There were three. A receipt said nothing of what its sender had delivered before a skip. A pruned batch was linked to a later one only while that waited under the same number. And verdicts stopped at the first waiting batch, even if it waited only because a member had skipped it.

**Fix.** A receipt lists what was delivered before the last eight skips. All of a run's batches count as one chain. Batches past a skip get their verdicts by themselves. The skipped one still waits for the absent member, which health names: giving it up would let a liar's false skip deny a correct origin's line.

**Cost.** A further field in a lane's row, and up to 400 bytes in the receipts of a member that has skipped.

**Test.** The first three in `tests/controller/simulation/test_verdicts.py`.
