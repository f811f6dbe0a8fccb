# What a peer's word may cost, and when a member skips

Tests on real processes of ad3b774f lost confirmed broadcasts on slow links, and let liars buy disk, memory and time. Random runs had shown none of it, because they seldom sent several shares while a member lagged, and because the judge excused any slow member among liars.

## Skipping

A member needs an honest set's offers for a slot. Three options were weighed.

| Option | Result |
|---|---|
| Three time-outs, as before | Lost 9 of 42 broadcasts at 1 Mbit/s, and 8 of 20 beside liars |
| Skip only once an honest set denies the slot | Not built. With four members, one that has deleted the slot and one that is dead would stop the lane for good |
| Wait without limit for an honest set of claimants, and 20 s for others | Chosen. Both runs lose nothing |

The 20 s cannot be avoided. A correct holder that is silent for longer, beside liars that deny the slot, looks like a liar that claims it beside correct members that have deleted it. Each peer gets that time once until the lane is served again, or a member at the end of a moving history would never catch up. A first version gave it anew in each stream, and one of 1,000 seeds then took over a minute to skip three. The cost is that a member which must skip does so up to 20 s later if a peer is absent.

## The origin's wait

Pinning the oldest batch against deletion was considered, and not built. It needs no weights, but the slow member would then depend on the origin alone, with no margin for a reset. The origin instead keeps the weight before some slots of its stream, and estimates earlier streams from their rows. A peer that comes into step far behind is not waited for until it has caught up, which could take hours. It is only kept from falling back by more than a thirty-second of a share. The cost is that a member which catches up slowly limits a busy origin to its own rate, and a dead one holds up an origin that is at its limit for 3 s, or its alarms for 0.2 s. Two of 1,200 seeds failed on the first version: alarms waited the whole 3 s, and a peer that had just connected was excused from a burst that came after it.

The first version still lost broadcasts in a written case. The wait was right, and the [deletion took too much](../bugs/pruning-overshoots.md).

## Listings

Keeping all that a correct peer may list would take about 400 MB for each liar's key over the life of an epoch. Repeating every listing that an honest set has would let liars cause idle traffic at will. So the repeats are for streams in which somebody has a count, and only on a link whose peer may have dropped some.

## Pacing

Charging a batch when it was vouched for, and delaying only later instances, let 23 files of 1 MB through in 1.5 s, where under 20 are allowed. The whole window had begun before the first charge. The charge therefore delays the next vouching.

## The judge

It now demands a share above any missed range, counts no earlier broadcast towards it, excuses a slow member only if some history can run out, and forbids missing what an honest set of correct members in reach has. `python -m testbed.streams --squeeze` runs seeds with slow links, resets, small disks, and liars that flood, deny and hoard.

## A shared queue

The new pacing moved a simulated queue of six links from under 0.5 s to 0.60 s. The cause was older: a link that measures its round trip anew took the swings of the others' queue for the time to send a frame. Keeping that time gave 0.36, 0.44, 0.53 and 0.41 s in place of 0.60, 0.62, 0.71 and 0.43 s. Four further seeds gave 0.35 to 0.81 s, so the queue still swings. Raising the round trip by steps was too slow on a link that really grows longer.
