# Attempts at the controller's remaining waits

Each of these is a known issue with an expected failure. The first four were tried by patching the machine in memory and running the written cases of their subject. None is in the rules.

## A Byzantine origin's open slot keeps an emptied member `recovering`

The trial let a member be `up` while it is bound to a vote that was handed back. Three of 93 cases fail, and in `members_that_were_handed_a_vote_back_let_the_rival_reach_all` two correct members end with different sets. A bound member really is a fault in that slot, since it cannot help a rival batch along.

It could act in full if it knew all its lost votes. Peers hand back only those that they were sent and had room for, so an earlier vote may be missing. A vote's tag is opaque to peers, and could carry the vote's number and receivers. A member would then see whether it has a whole prefix. That needs no new message, but the model checker has to cover it first, as a mistake would let a member vote twice.

## A Byzantine member keeps an epoch open

The trial closed an epoch once a quorum had signed. Eleven of 28 cases fail. In `a_new_key_keeps_a_lone_delivery` and `a_pair_replaces_its_only_holder`, a correct member's accepted broadcast is lost.

A silent member looks like a slow correct one that has accepted a broadcast, and `accepted` means one disk. So closing without it needs `accepted` and every delivery to wait for a quorum. That is the price of `uniform`, which [doubles the delay](pacing-a-burst.md), and every group would pay it.

## An emptied member beside a dead peer, under Byzantine faults

The trial let a strong set end the wait, as under crash faults. All 93 cases pass, but the rule is unsound. The absent peer may have delivered on a vote of the lost folder that nobody else got. Once the member is `up`, the model allows one more Byzantine member, and the others can then lack the votes that would make them follow. This is an argument, and was not run.

Where a quorum saves each vote, that cannot happen, so the rule may be sound for such models.

## The same during a change, under crash faults

The trial let a strong set end the wait once the member had entered the latest epoch. All 145 cases pass. But a peer that is still in the earlier epoch does not drop the lost folder's counts for a stream of a later one, and nothing shows that this is harmless. The gain is small too. The change cannot close until the dead peer is repaired or written off, and either ends the wait.

## Those that were only weighed

| Issue | What stands in the way |
|---|---|
| Each stream keeps its rows | Peers compare a hash of each name's old streams, and list again whatever an honest set shows. A batch may also name a deleted stream as what it comes after. So all must agree on a point below which streams are gone, which changes the status. |
| Greetings in the clear | A member must answer an old greeting for as long as 0.8.0 to 0.10.0 may be upgraded one at a time, and any caller could send one. Refusing them means stopping the whole group for an upgrade, to hide keys that prove nothing alone. |
| The last member of a site | The fix is in the proofs and not in the controller. Plans for half-down sites cost more, and every stored plan for such a model would need a new proof. |
