# Ending an epoch, and handing over what it has left

## The problem

Release 0.4.0 kept a sealed epoch running, because a member that had not sealed it might deliver on its protocol alone.
That gave two families of faults. While the epoch ran, its keys, votes and thresholds counted, so one liar could forge.
When it was dropped, by a timer or a count, whatever rested on too few members split the set.

## Why waiting is not enough

The first design tried on paper was to wait: seal only once the old epoch has drained, and believe nothing past an end that
each origin states. It cannot work in one case that is inside the promises. Under `crash:3` an origin reaches one member and dies.
That member delivers and is switched off. The rest move to `byzantine:2`, and cannot wait, since two silent members look the same
whether they are dead or asleep. When the sleeper returns, its word is one witness, and the origin cannot speak. Either the rest believe
one witness, and a liar forges, or they do not, and the set splits. Only evidence that can be passed on tells the two apart.

An end stated by the origin fails as well: a lying origin states one below what it has made a sleeper deliver.

## The design

**Origins sign** each value with its stream and slot, and no member takes one without that (`signatures.py`). The key is derived from the member's
own entry in its key file, so key files are unchanged. `group.json` lists the public keys, and those of every earlier epoch.
Votes are not filtered by signature, so live runs still test the protocol itself against forgeries.

**A seal ends the epoch at once** (`sealing.py`). It takes two steps, *ready* and *sealed*, each of which also follows from more peers than there
are liars. With one step, a liar that shows new keys to one member alone would make it stop voting while the rest wait for five minutes.
Ready needs a quorum that is connected now and holds the history. A member that never ran the old epoch only follows.

**New members fetch the history by the old threshold** while a quorum says that the old epoch is open, and only from its members.
This is what lets 2 members grow to 7 with two liars, even with a pruned history.

**Holders carry the rest** (`handover.py`). A slot that n - f members do not get by themselves is broadcast in the new epoch as a parcel, and fills
its own slot at every member. Filling, and not delivering the parcel as a broadcast of its own, keeps counts, `after` and catching up as they were.
A lying origin may have signed two values for the slot. Both are then delivered everywhere, which users cannot tell from two broadcasts.

**Each member says when it has nothing left to carry**, and is then ignored as a carrier. Otherwise any later liar could use any old key.

**Whether a parcel lands depends only on the parcel and on what is delivered**, since anything else differs between members. Parcels are in no origin's
share of the history, and one member's word opens only so many streams.

**A sleeper's own past is checked too.** It skips no further than a value that the origin has signed, and after a seal that it was not ready for, it carries
what it took since a correct member last said that the epoch was open. Counts alone would show neither fault.

## What was tried and left

| Idea | Why not |
|---|---|
| Deliver unsigned values once stable | Old liars' scripts would run unchanged. But a stable value can lose its holders to a removal, and could then not be carried. |
| Take a signed value on one witness | A lying origin then puts different values in one slot, and reports hold only counts. |
| A running hash in reports | The signature stops the forgery that it would notice, and a sealed slot may rightly differ. |
| Let the origin deny a parcel | A lying origin denies what it has made a sleeper deliver. |
| Require liars + 1 members to have voted for a parcel | They exist only if no member has been removed, no disk lost and no liar added since. |
| Reopen carrying for the whole epoch once any parcel has landed | One harmless parcel then opened it for every later liar. Members now say it again after each. |
| Prune parcels before broadcasts | A member that lags would get `missed` at once, for nothing. |

A throwaway liar that carried its own equivocations, with histories of a few values, found four faults of the first version in 10,000 seeds:
a parcel filled a slot whose real value had been pruned, a skipped slot swallowed a parcel, an answer waited for an `after` that its origin had made up,
and a member with a new disk carried while its peers ignored it. The simulator with changes of model found two more: a member that learnt of two seals
apart never counted its holders again, and each seal or start gave removed members another minute.

## Costs

Each value is 56 bytes longer. An origin signs it in about 30 microseconds, and every other member checks it in about 100.
Sixteen members on one quiet 32-core machine, three runs each of `python -m benchmarks.controller.live_load`. The later build also has the checksums in the data folder.

| | Release 0.4.0 | With signatures |
|---|---|---|
| `--rate 500 --seconds 6`: median delay | 5.5 to 6.0 ms | 9.0 to 10.0 ms |
| Its p99, against a target of 20 ms | 16.0 to 17.8 ms | 21.3 to 24.0 ms |
| Its busiest member | 0.50 of a core | 0.61 |
| `--rate 0 --alarms 15000`: alarms a second | 7,100 to 7,700 | 2,200 to 2,700 |

At the highest rate the busiest member uses only 0.8 to 0.9 of a core. The likely reason is that a check is charged to the peer whose vote
completed the slot, which is then read more slowly. One signature for a batch of values would save most of the cost. Neither was tried.

Later, 4f8a40f and 4663f9b ran in turn, three times each, on another idle machine of that kind:

| p99 in ms | Release 0.4.0 | After |
|---|---|---|
| `--rate 500 --seconds 6` | 20 to 28 (median 6 to 7) | 26 to 29 (11 to 12) |
| `--liars flood` | 31 to 49 | 46 to 59 |
| `--liars spam` | 38 to 43 | 170 to 183 |
| The same at n=7 | 18 to 23 | 165 to 251 |
| `--liars reconnect`; `restart` | 24 to 25; 17 to 25 | 27 to 36; 28 to 29 |
| Alarms a second | 6,700 to 7,400 | 1,800 to 2,200 |

So beside two liars that broadcast as fast as they can, alarms now miss their target of 100 ms. Each liar is sure of 1,000 broadcasts a second, and two of those
now fill a member's processor.

The wire version is 4. An epoch from 0.4.0 has no signers, so under liars or a uniform model it delivers only what is stable.
A member that lacks an epoch's files cannot check its signatures, so it gets a new member's broadcasts only with the files.
