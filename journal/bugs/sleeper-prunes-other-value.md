# A sleeper prunes the value that void keys have given it before it learns of the seal

Status: superseded. It was open in the controller that 0.6.0 [replaced](../controller/hash-chains.md)

Rank 1: a split, by one removed member. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 10000521 on e2a830b.

**How it shows.** A removed origin gives a sleeper [another value for a slot](other-value-after-seal.md), and then enough further lines to fill its history. The sleeper alone has delivered that value, and lacks the confirmed one.
Nobody gets a `missed`, and all show all as `up`. With the sleeper's digest and a liar's word, a new member can take the void value too.

A [false skip](false-skip-after-seal.md) does the same with a history of any length, since a skip drops the values before it. In scheming seed 12052156, on d119753 and faddefe, a removed liar and a present one
give a sleeper another value and then make it skip the rest of that stream. The sleeper and the new members report the skipped slots as `missed`, but the two old members never hear of the value.

**Cause.** A sleeper carries only what it still holds, and no count shows the difference. It cannot put off pruning until it learns of a seal, since a member that is a quorum by itself must go on for any time with a bounded history.

**What was tried.** The sleeper also [compared](ready-sleeper-carries-nothing.md) the digests of what it had pruned, and reported one `missed` where more peers differed than can lie. The sleeper's half of the test then passes, and so do 100 other scheming seeds.
But the peers are still not told of the void value, and the seed still fails. The count is also wrong both ways: it is one for each stream however many slots differ, and a sleeper that got the confirmed value in a parcel counted it as well.
The attempt was not kept.

To tell the peers, a parcel would have to mark a slot without holding a value, which changes the wire. That was not built. It would also end with the digests, which a longer flood pushes out.

**Test.** `test_a_member_has_both_or_is_told_though_all_have_pruned_the_slot` in `tests/controller/test_comparisons.py` at b61f0fd, expected to fail.
