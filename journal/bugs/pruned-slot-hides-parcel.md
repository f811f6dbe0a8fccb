# A member without a slot's digest drops a parcel that the others deliver

Status: fixed

Rank 1. Found by the testing of the fixes to controllers, on real processes, and by the simulator (changing seed 202090).

**How it showed.** `journal/bugs/scripts/core2/pruned_slot_hides_parcel.py` at b61f0fd7. A liar carries a second value for an old slot. Members with a short history never deliver it,
and get no `missed`. A member that had skipped the slot lacked two broadcasts, and had been told of one.

**Cause.** `Handover._place` took every slot without a digest for a skipped one, and a skipped one for counted unless the parcel proved a dispute. Members
that had only the first value's digest could give no such proof.

**Fix.** A parcel for a slot that was taken, and whose digest is gone, is delivered as `replayed`. A member that has only the digest carries the new value
again, marked as doubled, and one that skipped the slot [reports it as `missed`](second-value-uncounted.md). The mark proves nothing, so it does not void the value's order.

**Cost.** A liar that has not handed over can have a real broadcast `replayed` at a member that has pruned more than 1,024 later ones.

**Tests.** `test_it_reaches_members_that_have_pruned_even_the_digest_of_the_first` and the next, in `tests/controller/test_parcels.py` at b61f0fd.
