# A liar marks a correct origin's line as doubled, and a member that missed it gets it out of order

Status: fixed

Rank 3. Found by the simulator's [cunning liars](../testing/cunning-liars.md) (seed 100202). No release had it.

**How it showed.** A member has been told that it missed a correct origin's first lines, and has the later ones. A liar that has not handed over carries the first, marked as doubled.
The member delivers it as `replayed`, after the later ones.

**Cause.** [The mark](pruned-slot-hides-parcel.md) has no proof, and one carrier's was believed.

**Fix.** It is believed once more members have carried it than can lie. A member that has the other value's digest now also answers a parcel that is marked already, until that many have.

**Cost.** The marks are [saved](count-short-after-restart.md), for 4,096 values in an epoch. If too few members still have the digest, a member's count of a liar's missed lines is one short.

**Test.** `test_a_liar_cannot_bring_a_correct_origins_missed_line_after_its_later_ones` in [test_parcels.py](../../tests/controller/test_parcels.py).
