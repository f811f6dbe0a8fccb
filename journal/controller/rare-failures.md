# Curing the rare failures

[The earlier run](remaining-failures.md) of 100,000 seeds had eight failures. Another 100,000 on the same code, from 2,000,000, had six, and five of those had causes that were not on that list.
So the list was a sample of the causes, and each cure had to be for a kind. `tests/controller/simulation/test_coincidences.py` has a script for most of them, because a seed's story changes with the code.

## What changed

| Seeds | Cause | Rule now | Options that lost |
|---|---|---|---|
| 1086131, 1013252, 1077243 | The model assumes that the protocol runs on after a member gives a lane up. The code stopped voting, which is one more fault | It votes on signed headers, and says that it has given up | Spreading the proof of a flood takes up to 262,144 headers. Giving up on an honest set's word lets the liars of one overrun epoch end a correct lane for good. Voting on bare hashes is safe by the proof, but the judge caught votes for what nobody had signed |
| 1040336 | `up` gave every batch ten seconds, even those of which the lost folder had been a holder | No such time for what preceded the connection | Fetching every greeted head would store a liar's undecided batches, and under a uniform model ask for rounds over them |
| 1071599, and `confirmed` at an old place | An origin signed below a header that it had seen | It waits for a round if that header may have made the place old | Making peers hold an old batch before they vouch proves nothing, since they may prune it at once |
| 2007902, 2079399 | An origin pruned unconfirmed batches that a lost branch had made old | It keeps them | |
| 1020012, 2035695 | A timer decided that a closed batch would never be confirmed | A new member waits for a peer's report, or for every handover | Making the report a true skip satisfies the judge, but loses history to a slow link |
| 1076286 | The hashes were dropped before the report that needs them | Report first | Reporting at forgotten places lets one liar cause a `missed` in any lane |
| 2175480 | A stretch of a gap stayed a head, and was named after its hash was dropped | What is fetched as an ancestor is never a head | Dropping the last stretch afterwards, which was the earlier cure, missed the others |
| 2161867 | A skip reached past the place that it had counted to | It ends there | |
| 2170926 | The headers of a gap were not checked, so a liar's parent could lie at a later place, and an undecided batch was delivered | A gap ends at a misplaced header | |
| 2017679, 2040529 | A replay ended only while its program was reading | It ends when the origin is met | |
| 1044537 | A vouch that was evicted at once was counted again | A vouch that changes nothing wakes nothing | |
| 2326430 | A liar served one body just fast enough, and sources were compared only between requests | One body earns credit for 24 s at most | |
| 7004945 | Our first rule for new members waited for a peer to make the same report, but the peers had skipped that place | Any loss that a peer tells of will do, and so will having any of the lane | |
| 2420642 | A batch that a lost folder and a dead member had named kept the new folder's list from being read | A batch holds a peer's room only while that peer vouches for it | |
| 2463229 | The simulator took a liar's many thousand pieces at one instant for a livelock | None: it no longer counts the sending and arrival of a liar's frames | |
| 2051876 | Two liars, where one is allowed, made true ancestors stable at forgotten places | None: that cannot be told from a fork. The judge now excuses it, as it did after an old copy | |

## Cases that scripts and real processes found

**Versions across lanes.** A broadcast that waited for room got the next certificate's version, above a later urgent one. Signing past the share at the change would let a confirmed broadcast fall outside
its head's window. Holding the urgent one back defeats its lane. A version with an earlier certificate than its batch's needs a new field. Rule 8 already lets a key go on in an epoch that has ended, so the origin does
that. The danger is a closing in between, so it is not `up` meanwhile. The model has three scenarios for this.

**Counts across forks.** A member that skips cannot see a fork. Counting from the lane's start is a true bound but a useless one. Each member now tells its peers how many broadcasts it has counted off its highest branch.
Taking one peer's word would let a liar cause a `missed` in a correct lane at will, so it takes an honest set. Of six scripts that failed, four pass. In the other two, three of five holders have been emptied, and
the remaining two could both be liars.

**Signing before adopting.** On 15 real processes an emptied member signed a fork although 13 peers had its chain. Progress was judged for each lane, and its answers waited behind other lanes'. It now waits until that fetch has ended.

**A liar's handovers.** In a script, a liar got 30,000 broadcasts delivered in three seconds through an ended round. Batches that no honest set names are now paced. One batch's window and gap still come whole, because
they look the same as a correct member's handover.

**A first start without a quorum.** This was tried and taken back. In 0.5.0 a program could broadcast before its peers were up, and a key that has never run has nothing to catch up on. We took a false `--first-start` for an existing limit.
But that limit needs every peer in a quorum to be a share behind, and this needed only a slip and two seconds out of reach. The member then signed at the first epoch's first slot, which is old or closed in any long-lived group.
On real processes, 229 accepted broadcasts reached nobody. No member can tell a true first start from a false one alone, so every start waits for a quorum.

**A closed batch that was never reported (seed 30013526).** With room for only a few of a peer's heads, a member put a closed batch off, read it again, and so restarted its ten seconds each time. The wait now counts from the first naming.
The first cure kept one time for the lane, which any batch that was put off could set, even a delivered one. A batch that was named later was then reported at once. The time now belongs to one batch, and lapses when that is delivered.

**A silent holder at a start.** Waiting for the end of the adopting fetch included its last resort, which gives the best of the slow holders 24 s. One silent liar so held an origin up for 37 s. The last resort now needs an honest set
that has shown the batch. Giving it to any holder that had sent something would have cost the liar one byte.

**A fork that two members remember** stays uncounted, although 0.5.0 counted it in its test. Adding the origin's own handover to their word would pass our script, in which the liar names the fork to all. But a correct origin also names batches
at places that a peer has skipped, so two liars could then cause a false `missed` in its lane. A lying origin would only have to name the fork to fewer members.

**An abandoned certificate.** A connection began with only the number of each end's newest certificate. A member with a rival of that number therefore took its peers' proof of the epoch for false, and called them liars.
Each end now first sends the newest certificate whose number both have, unless it is the first. A rival bears the operator's signature, so a liar that shows one silences only itself. Letting the member drop its own for the one that a
quorum runs would save its folder, but it may already have signed `Ready` for it, or numbered new keys by it.

## Three runs of 100,000 fresh seeds

| First seed | Commit | The one failure |
|---|---|---|
| 30,000,000 | f64ea8cf | 30013526, the unreported closed batch above. Fixed |
| 40,000,000 | 333f2736 | 40091759: a source a little below the least rate was asked again for ever. Fixed |
| 50,000,000 | 5c0dc5cd | 50050881: three deliveries in a liar's own lane wait on a gap that it serves 100 bytes at a time, so a member that has restarted stays `recovering`. Open, and not diagnosed further |

The last two are of one kind. A rule for it might be that a start does not wait for a lane in which only its origin serves. [A later entry](last-known-issues.md) has the diagnosis.
