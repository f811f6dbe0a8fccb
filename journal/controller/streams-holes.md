# Closing the last holes in the stream rules

## The problem

[A second reading](streams-review.md) and [the seeds](streams-judge.md) had left five holes open, and seven leads without a case. The judge then began to end a fault the moment health says `up`,
and found about twenty-five more within the hour. Nearly all had one cause: **the machine called a lost folder recovered while some peer still relied on what it had said.**
The cases are in `testbed/streams/cases/reviewed.py` and `recovering.py`. Each mend's case failed before it.

## The five holes

| Hole | Options | Chosen |
|---|---|---|
| A closing deleted a member's only stream, so its next folder seemed new and voted twice | Ask whether an epoch of the key has closed (the first mend); of the name; except before an upgrade. Or keep the evidence alive. | A folder votes in an epoch only once a quorum lists a stream that it opened there or later. No closing deletes that while the vote matters, so all three conditions went. It costs a round trip after a change, which origins pay anyway. |
| A liar kept a vote back, and bound its voter after that was `up` | Take votes back only while blank, which leaves images unprotected. Let a bound member pass on what an honest set has voted for, which no general protocol allows. Renew a secret at each recovery, which an image cannot follow. | Tags carry a date: the voter's last stream that a quorum has listed. Once all peers have answered, and its stream is above all earlier ones, a folder ignores older dates. Tags grew from 12 to 13 bytes. |
| A thief split the folder's last slot, and silenced its next key | Drop an old key's unfinished slots, which loses broadcasts at every renewal. Sign them again, which can deliver them twice. Wait for force. | A slot can only be stuck if a correct member has the thief's vote, and that member hands it to the seat's new key. A rival of an own batch proves a thief, so the folder gives up that epoch's unfinished batches. |
| A stolen key's tags opened any number of instances at its successor | A window, which a correct peer's votes may exceed. A quota. | One missing vote of an earlier key shows a thief or an old folder. Either is a fault in that key's epochs, so the folder stops voting there. That takes one number. |
| An empty folder learnt its past from a new device in an old seat | Count a peer only in epochs that its folder has seen, which waits for ever beside a liar that holds an epoch open. | `--first-start` speaks for the key, and not for the name. A new device of an old name is blank, like any emptied member. Making it only learn its past still lost a confirmed batch. |

The thief's case showed a worse hole. If the thief's batch won the slot, the peers' counts **confirmed the batch that had lost.** Among liars, an origin now confirms only what it has vouched for.

## When a lost folder's fault ends

| What still relied on the lost folder | Mend |
|---|---|
| A cut-off origin had its count, and confirmed on it later | A blank folder waits for all peers under crash faults too |
| The only holder of its vote ended that instance, and answered last | It waits until each slot that a peer showed as stable is so for it |
| The only source of a confirmed batch went away, and took the target with it | It waits for each peer's count, in reach or not |
| Under `uniform`, a peer had its vote, or it had delivered in an open slot | Votes are handed back there too, open slots are awaited, and a new connection voids unused votes |
| A removed member drained on its count, and was then no longer awaited | All answer anew after such a closing |
| An old group file and gone seats made a strong set before anyone had answered | Every epoch of its seat must show it as new |
| Health said `up` during the sync that ended the blankness | It shows only what is on disk |

These are now one module, `witnesses.py`. The price is that an emptied member beside a dead peer needs `attest` to be `up`, under every model. It still sends meanwhile.

Four holes were in the order of broadcasts. A peer's new connection made its word on open epochs unknown for a moment, which lifted every wait for a lower stream, so that word is now kept. A batch now names its folder's last batch beside the highest delivered of any other folder, follows what was confirmed even in an epoch that it has given up, and may do so in any slot.
The last restores a fix of 0.7.0. A liar could also give two payloads one version, by using one counter in both lanes, so the version now has the lane.

The fault test on separate machines showed that a liar could tell a restored member that its whole history was new: 92 broadcasts came as a `delivery` twice. What an honest set's first answers show is now never new.
One peer's word would not do, since a liar could then have every correct origin's commands marked `replayed`.

A removed member had skipped a slot by a mark that lay in a later epoch. The others dropped that mark, and waited for its count for ever. They now take it as the end of its epoch.

Three more came late. A liar that alone claimed to serve an old slot kept a member from skipping it, so such a claim now holds for three attempts. A removed member that lacked its last epoch's protocols
opened no stream, and so could not vote in an earlier one. And in a pair whose model lets the partner lie, its mark made the other skip slots that it had yet to sign, and crash. That pair now takes
no mark for its running stream, and no bundle, on the partner's word.

## The leads

| Lead | Real | Now |
|---|---|---|
| A decided batch with no body is pulled for ever | Yes | After n failures a member asks again only when some count passes the slot |
| A tiny rival pays for a large batch | Yes | The decided batch is charged too |
| A seconded lone count keeps a member from skipping | No | The first skip makes an honest set with the lone count, and all skip that slot |
| A closing falls between a listing and its counts | Yes | A stream is shown again when a peer shows its epoch as closed |
| A liar's large alarms starve a slow link | Yes | They get half a frame before other votes and counts, and the rest after |
| A silent liar keeps a removed member from draining | Yes, where quorums are not strong | It waits for verdicts only if no liar can prevent them |
| One slow source doubles the patience for all | Yes, for up to 192 seconds once | Left. Patience for each source would let a liar earn that again every hour. |

The mutant that drains without its marks is caught, so the clause stays. One member has every batch and no mark, another the mark and no batch, and the third leaves. A newcomer can then neither fetch nor skip.

## The three decisions that were met only in part

- **Bounded rows.** The price of a key's streams now doubles with each 1,024, and a restart of the receiver no longer refills what is beyond its burst. By arithmetic a year brings 10,245 and a century 16,966, against 46,000 and 460,000.
  That holds for each member that the liar shows other streams. It is no fixed bound, and streams with a batch still outlive their epoch. Deleting them needs a `missed` that cannot say whether anything was missed. I did not build it.
- **Nothing missed with no fault.** Under crash faults alarms now wait for a slow member too, once it is a quarter of its part of the history behind. A member on a very slow link then paces a long storm of alarms, which I hold to be
  better than a lost one. Among liars no runtime can do this, as [the list](../../docs/internals/controller-limits.md) argues.
- **A retired key forges nothing.** That holds wherever the group file has the closing. I considered making empty folders wait for peers that are not blank before they trust an earlier epoch. But a newcomer
  looks the same, and must take confirmed history from removed members when its own peers are dead.

## Size

The mends added about 450 lines, and the aim was to shrink. Sorting the modules into folders and removing leftovers saved about 30, with identical transcripts for 200 seeds. Three parts still track
whether a member has caught up: `witnesses.py` for lost folders, `recovering.py` for any start, and `health.py` for peers. Merging them would change when `up` shows, so it needs a full sweep of its own.

## Wrong guesses

- I meant to settle old votes on `attest` never, since the operator's word might be false. But the silent liar is the very reason to attest, and then kept its vote back.
- I ended blankness with the past under crash faults, where nobody abstains. Counts are promises too.
- I handed votes back in all models, to lose a condition. Without liars or `uniform` that only made a member a fault for good beside a dead origin.
- I took any members that cannot all fail as sure of a slot. In a closed epoch one correct member and a liar are such a set, and no protocol runs to finish it.
