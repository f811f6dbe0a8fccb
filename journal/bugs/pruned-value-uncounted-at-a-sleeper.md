# A sleeper that was given another value is not told of the one that its peers have pruned

Status: fixed

Rank 1: a split, by one removed member. Found by the [simulator](../testing/controller-simulator.md), in scheming seeds 4009231 on b96c6ed and 4920022.

**How it showed.** A removed origin gives a sleeper [another value for a slot](other-value-after-seal.md), whose first value all the others have pruned. They deliver both. The sleeper
lacks the confirmed one and gets no `missed`, and all show all as `up`. The same happens with no sleeper if a liar's parcel fills a slot whose only holder has pruned it.

**Cause.** The others can only carry the sleeper's value back, [marked as doubled](second-value-uncounted.md). A mark counted only at a member that had skipped the slot,
and none was made for a parcel that came with a rival.

**Fix.** A member notes the slots that it has filled from a parcel, or while it may have been unaware of a seal. It counts a mark on one of those as a `missed` with no origin.

**Cost.** One more note in the data folder. A liar that has not handed over can cause such a `missed` at such a member, as at a member that has skipped.

**Test.** `test_a_sleeper_with_another_value_is_told_of_the_one_that_its_peers_have_pruned` in `tests/controller/test_sleepers.py` at b61f0fd, and the last in
`tests/controller/test_carried_tails.py` at b61f0fd.
