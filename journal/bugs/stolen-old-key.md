# A liar that has not handed over can use a stolen old key

Status: open

Rank 2. Found by a reading of the new design.

**How it showed.** After a change, a liar that also holds another member's old key file carries a value in that name, and all deliver it. It works
only while the liar has never said that it has nothing to carry, so health shows it as `behind` or `unreachable`. In a group without liars, that file
alone can do the same through a member that runs on, cut off and unaware of the seal.

**Cause.** A correct member that slept through the change may be the only one to have delivered a value, and has only the origin's signature to show
for it. The others see the same in both cases.

**What was tried.** A member that has handed over is ignored as a carrier, so one that turns liar later can do nothing. A removed member's values are
`replayed` after a minute. Letting the origin deny the value, or asking for earlier voters, splits the set instead: see [the
design](../controller/controller-epochs.md).

**Test.** `test_a_liar_that_never_hands_over_cannot_use_a_stolen_old_key` in [test_handover.py](../../tests/controller/test_handover.py).
