# A liar marks a correct origin's line as doubled, and a member that missed it gets it out of order

Status: fixed

Rank 3. Found by the simulator's [cunning liars](../testing/cunning-liars.md) (seed 100202). No release had it.

**How it showed.** A member has been told that it missed a correct origin's first lines, and has the later ones. A liar that has not handed over carries the first, marked as doubled.
The member delivers it as `replayed`, after the later ones.

**Cause.** [The mark](pruned-slot-hides-parcel.md) has no proof, and one carrier's was believed.

**Fix.** A mark brings no line, only a `missed` with no origin. Believing it once more members had made it than can lie was tried first, and [left counts short](second-value-uncounted.md).

**Test.** `test_a_liar_cannot_bring_a_correct_origins_missed_line_after_its_later_ones` in `tests/controller/test_parcels.py` at b61f0fd.
