# A broadcast that follows a gap at its only holder reaches nobody else

Status: fixed while the origin runs; open if it is gone

Rank 2. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** Four members run `crash:3`, so one is a quorum. One is cut off, confirms its lines alone and prunes the first of them. The group moves to
`byzantine:1`. The others never get the lines that it still holds, nor a `missed`. It shows them as `behind`, and warns.

**Cause.** A parcel lands only in the next slot of its stream, and the slots before it are gone. With liars, one peer's word is too little for a skip.

**Fix.** An origin that has not handed over is believed about what it has pruned of its own, as far as its
signature goes. The others report that as `missed`, and it carries the rest. A holder that is not the origin is not believed alone, so the gap stays
open if only such a one has the later values.

**Test.** `test_what_the_only_holder_has_not_pruned_reaches_a_group_with_liars` in [test_sleepers.py](../../tests/controller/test_sleepers.py).

**Still open.** If the origin has died or been removed, and the only holder has pruned the first slots, the set still splits. The simulator showed
that in one changing run of 2,000: `test_short_histories_break_no_promise_through_a_change` in [test_simulation.py](../../tests/controller/test_simulation.py).
