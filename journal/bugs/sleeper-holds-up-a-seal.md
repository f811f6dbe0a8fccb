# A member that has slept through an epoch keeps it from being sealed

Status: fixed

Rank 2: no line is delivered, with one member down. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 4017923 on 88ffc01.

**How it showed.** One member alone holds a pruned history, and its origin is down. A third has slept through that epoch, and starts with the next one's files. The change never ends.

**Cause.** The holder [waits for as long as the old epoch has a quorum](seal-waits-for-holders.md). It counted the sleeper toward that, which ran an earlier epoch and a later one, but not this one.

**Fix.** Only a peer whose oldest epoch is this one counts. The absent origin's own [gap](gap-before-handover.md) still waits for it.

**Test.** `test_a_member_that_has_slept_through_the_old_epoch_is_no_sign_that_it_still_delivers` in `tests/controller/test_sealing.py` at b61f0fd.
