# A member that has skipped a liar's slot is not told of its other values

Status: fixed

Rank 1: a split, by one liar. Found by the [simulator](../testing/controller-simulator.md), in changing seed 3018205 and cunning seed 7300197.

**How it showed.** A liar carries further values for a slot that one member has skipped. The others deliver them. That member has been told of one `missed`, and lacks two or more.

**Causes.** [A mark](false-mark-on-a-parcel.md) counted only once more members had made it than can lie, and fewer may still have the digest. A member that had the first value
answered with that alone, however many others landed.

**Fix.** One mark is enough, and it yields a `missed` of one with no origin, where it used to yield the value. So nothing is counted, and a false mark puts no line out of order.
A member that has the first value also carries each value after the second, with the first as proof.

**Cost.** A liar that has not handed over can cause such a `missed` at a member that has skipped the slot.

No count is short if nobody has the first value's digest. A member that has folded it into a summary still marks the second value. If all have skipped the slot, none
delivers the second, so none has missed it.

**Tests.** `test_it_is_accounted_for_though_only_two_members_have_the_digest_of_the_first` and the three after it, in `tests/controller/test_parcels.py` at b61f0fd.
