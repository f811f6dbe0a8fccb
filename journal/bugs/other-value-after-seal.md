# A removed origin gives a sleeper another value for a slot, and nobody notices

Status: fixed, but health does not show the last seconds of the wait for the second value

Rank 1. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** A member sleeps while an origin fills a slot and is removed. It boots with its old files, and the removed origin signs another value for
that slot. The sleeper alone delivers it, and never gets the confirmed one. All show all as `up`.

**Cause.** Reports hold only counts. They are equal everywhere, so nobody has anything to fetch or to hand over.

**Fix.** A member that learns of a seal which it was not ready for carries all that it has taken since a correct member last said that the epoch was
open. Where its peers have another value, all deliver both.

**Delay.** Carrying needs n - f members. Until they are there, the counts are equal, and a member that lacks one of the two values shows itself as `up`. The judge fails changing seed 10001920 on ade7096 for that,
though all have both values once the handover ends. In that run the member warns for as long as too few are there. It is `up` with no warning from their return until the parcel lands, which is the three
seconds that a member waits before it carries. Until then it has heard nothing of a second value, so it could only show every change as unfinished until each peer has handed over, which a liar never does.

**Test.** `test_a_removed_origin_cannot_give_a_member_with_old_files_another_value_for_a_slot` in `tests/controller/test_sleepers.py` at b61f0fd.
The last test in `tests/controller/test_true_health.py` at b61f0fd is that seed, and is expected to fail.
