# A holder carries a later stream ahead of one whose start the others must first skip

Status: fixed

Rank 1: confirmed lines reach one member only, with no liar. Found by the [simulator](../testing/controller-simulator.md), in cunning seed 4023413 on 787683d.

**How it showed.** One member alone holds two streams of a removed origin, and has pruned the start of the first. After a change to liars the others skip that start, and get nothing more.

**Cause.** The rest of the first stream can be carried only after the skip. The second went ahead, waited for the first, and so [blocked the lane](carry-lane-waits-for-itself.md) that had to bring it.

**Fix.** A value is not carried while it names slots that too few hold and that have not been carried.

**Test.** The first in `tests/controller/test_carried_tails.py` at b61f0fd.
