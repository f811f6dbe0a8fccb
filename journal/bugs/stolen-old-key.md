# A liar that has not handed over can use a stolen old key

Status: superseded. It was open in the controller that 0.6.0 [replaced](../controller/hash-chains.md)

Rank 2. Found by a reading of the new design.

**How it showed.** After a change, a liar that also holds another member's old key file carries a value in that name, and all deliver it. It works
only while the liar has never said that it has nothing to carry, so health shows it as `behind` or `unreachable`. In a group without liars, that file
alone can do the same through a member that runs on, cut off and unaware of the seal.
A parcel that lands lets every member carry until it has said so again, since it may have to answer. A liar with such a key can use that moment too.

**Why no design closes it.** Each pair of runs below gives a correct member the same files, disk, clock and messages, so it acts alike in both, whatever its code. In the first
of each pair the promises make it deliver. In the second that is a forgery. Neither pair assumes how values are signed or handed over.

*A sleeper.* Four members run `byzantine:1`. c was switched off before it ever met a.

1. Nothing has changed, and b is dead. a starts for the first time and broadcasts X. c is switched on, and must deliver X after some time T, having heard only a and d.
2. The group has moved to new keys. c is switched on with its old files, and its links to a and b are slow until T. The liar d runs two unmodified nodes on empty folders, one
   with its own old file and one with a's, and gives the second X.

The thief has all that a had in run 1, so no scheme of keys tells the two apart. In any group the same works with the old files of n - f - 1 members, which is one
where n - f is 2, liars or not. Only files that expire would stop it, and they would stop run 1 too once nobody renews them.

*The whole group.* Four members move from `crash:3` to `byzantine:1` while d is away. d then returns with X, and a denies it.

1. a started for the first time, cut off with d, and broadcast X. d had to deliver it, since the others might have been dead. a has turned liar since. b and c must deliver X.
2. a is correct. d lies, and has made the same disk by running a's stolen file beside its own.

b and c hear the same in both, for ever. Run 1 is inside the model, with one liar and no key astray. Run 2 needs a liar and a second member's secret. So the value is delivered.
With a larger quorum the same holds wherever the protocol lets a member deliver on the votes of members that the new epoch has removed or allows to lie.

**What those runs leave.** They do not cover a group with more than f + 2 members in a quorum that only renews its keys, and loses one file. Three designs would help there:

| Design | Why it is not in the product |
|---|---|
| Deliver only what is stable, so that such a change carries nothing | It adds a round and n(n - 1) messages to each broadcast, [which voids the protocol's budget](../controller/controller-redesign.md). Every other change still needs parcels. |
| Sign with a key that a member makes for itself and keeps off the file | A member with an empty disk must be able to name a new one with its file alone, and so can the thief, to a sleeper. Refusing that key later splits the set. A copy of the data folder still has it. |
| Believe a parcel only from enough of its old voters | It was built, and split the set: see below. |

**What was tried.** A member that has handed over is ignored as a carrier, so one that turns liar later can do nothing by itself. It
[cannot keep a parcel in reserve](parcel-in-reserve.md) unseen. A removed member's values are `replayed` after a minute.

Where the old epoch had liars too and nobody has been removed, more correct members have voted for a true value than can lie. Two ways to use that were
worked out, and neither was built:

| Idea | Why not |
|---|---|
| Voters carry what they voted for, and all parcels are ignored once n - f members have handed over | A liar keeps that from happening with a trickle of its own parcels. |
| The same for each origin by itself, whatever lands | A slow correct member's parcel may be on its way at that moment. Its lane would then wait for ever, in a plain change with no key stolen. |

A third was built, and not kept. At a seal each member saves the digests of what it has voted for. It votes for a parcel of another origin's value only once more members than can
lie say that they voted for that value or hold it. This applied only where nobody had been removed and no more liars were allowed. It stopped the forgery from liars to liars, and
passed 352 changing seeds, whose liars never steal a key and are never wiped. It split the set in two runs that hold today, both among four under `byzantine:1`, with new keys only:

| Run | With that rule |
|---|---|
| c sleeps through the change, and wakes with its old files. The liar d and a's stolen file are enough votes to make it deliver a value. c then gets the new files, and carries it. | c alone has the value, for good. a and b hear the same as if c were the liar with a's file. |
| No key is stolen. With c down, the liar d and b's vote make a deliver d's value, and a is switched off. d is wiped and gets new keys under its own name. After the seal b turns liar, and a returns. | a alone has the value, for good. Its two other voters have forgotten it and deny it. c and d hear the same as if a lied, with d's stolen file. |

So the two runs that look alike exist from liars to liars too, and any rule that refuses the forgery splits one of them. The first needs a stolen file itself, and its forgery at c cannot be
prevented. The second is at the edge of the model: d is wiped while a is away, so it is not yet level when b turns. The rule also kept a liar's second value from a member that had skipped the first
(`test_it_reaches_a_member_that_has_missed_the_first_though_nobody_has_that_any_more`).

**Tests.** In `tests/controller/test_handover.py` at b61f0fd, `test_a_liar_that_never_hands_over_cannot_use_a_stolen_old_key` is the second run and is
expected to fail. The test after it is the first. The file's last two tests are the runs in the second table.
