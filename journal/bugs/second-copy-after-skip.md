# A line that was sent twice is missed, and then comes late from its other slot

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in changing seeds 1001575 and 1003138 on 4db3d9b. Shown in simulated time only.

**How it showed.** Histories are short, and an origin sends a line again after a restart or a seal. A member that catches up skips one slot of that line, and delivers later
lines. The line then comes as `replayed`, with the right version. Connected peers held it at the skip, so the member could have had it in order.

**Cause.** In both seeds the later lines came in parcels. After a skip a flow is [delivered by time](older-stream-after-skip.md), and a parcel landed past that rule.

**Fix.** A parcel waits by the same rule (`machine/by_time.py`). Where an origin may lie, it waits only for what is stable, or for ten seconds. So a liar cannot prolong the wait of its
carrier's other parcels at the members that hold its lines.

**Tried.** Dropping the late line would keep the order, but the member cannot tell that it is one of those that it has skipped.

**Test.** `tests/controller/test_parcels_after_a_skip.py` at b61f0fd.
