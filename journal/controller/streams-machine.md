# The machine with streams

## The problem

The old machine let a member that had lost its folder sign two batches for one slot, so each of its rules had to cope with forks. It had grown to 11,400 lines and 13 known ways to lose or misorder a broadcast.
A design in which each start opens its own stream had a prototype of 573 lines, with one lane, perfect signatures, whole statuses and no bytes. This is the record of making that a production machine.
[The rules](../../docs/internals/controller.md) state the result. [The model](streams-model.md) and [the runtime](streams-runtime.md) have their own entries.

## Departures from the design

### For safety

The exhaustive model or a written case found each of these, but for the last, which came from reading the code.

| The design | What went wrong | Now |
|---|---|---|
| Votes that are handed back are saved as cast | A lost echo and a returned ready let the member echo the rival | It votes in that slot only for that batch, and health shows it as a fault until the slot is decided. Silence there would stall a correct origin's slot for good |
| An instance ends when its slot is stable | Two members ended it and handed nothing back. The emptied voter, a Byzantine member and two that lagged were a quorum that showed the slot as open | Instances stay until a quorum *shows* stable, and none begins where an honest set does. A decision is saved, with the votes behind it |
| A quorum that shows no earlier stream ends blankness | The member had voted before anybody but one peer listed its stream | No folder votes before a quorum lists a stream of its own, and the shortcut takes a strong set |
| A member delivers what an honest set offers | A Byzantine member and a dying origin are an honest set | What it has not decided itself waits until it is stable |
| An origin vouches for what it signed once that is stable | A thief may have signed the batch that won, and the folder's next key would differ from all others | Only under crash faults |
| A gone key counts as listing a stream | Its device still served an old image of the origin | Only a seat with no key counts |
| A new key gives up the folder's unfinished work | A renewal silenced a third member | It takes the seat. The folder keeps each key's tag secret, so that the old key's votes are still recognised |
| Delete below a share of stable batches | Needs a walk over the history for each batch | Delete below a quorum's marks and the member's own. Marks move in steps of an eighth of a share |
| A stream names its *after* | An empty folder opens its stream for alarms before it knows its past | Slot 0 of each lane names it, and it covers what the folder has delivered of its name |
| Only a stream's beginning waits for lower streams | Later slots overtook a confirmed command of which a peer had just told | Each slot waits, and so does its delivery |
| `replayed` follows from the origin's first word | A second copy had signed in a higher stream, and a command was a `delivery` twice | A stream names the processes that its folder has met |
| Votes are handed back in any state | They were dropped if the old epoch's bundle had yet to be fetched | They are written to the disk at once |

### For progress

| The design | What went wrong | Now |
|---|---|---|
| A closing makes pending batches `unconfirmed` | An ordinary change one millisecond after a broadcast did so | Only if the origin had not drained. A removed member drains after its verdicts, if those are in reach |
| A forced closing ends any split | Newcomers waited for ever for a slot on which two members differed, and no later epoch closed | Such a slot is `missed` or not awaited, no *after* crosses force, and a member owes only what an honest set has |
| 16,384 streams for each key | Two copies of a key used them up | A pace that slows as they add up. Copies also outrank each other ever more slowly: they had opened 1,078 streams in 4 seconds |
| The origin signs within 256 slots | A cut-off member would accept only that many alarms | It signs up to its window of lines and bytes, and only the instances wait. Their window is 64, as before |
| A stream opens at the first broadcast | That adds a round trip and two syncs to the first alarm | It opens once a quorum has answered |
| Votes are repeated while a count stands still | A stuck slot would cost traffic for ever | Connections are reliable, so only a new one or a request repeats them |
| A copy of a folder starts like any other | It is known to be possibly old | It is blank |
| A vote has a field for signatures | Nothing reads it yet | Left out. A trailing field can be added to the message |

### Where the decisions on the review are met only in part

- **A key's rows have no fixed bound in an open epoch.** They grow with the square root of the time: by arithmetic about 46,000 in a year of lying, and up to n − f times that if Byzantine members
  show each peer other streams. A fixed bound would either silence a member or take a listing back, on which votes rest. A floor below which rows are deleted would need a new reason for `missed`. I did not build it.
- **A slower peer can still miss broadcasts with no fault.** In a pair the origin waits for it in both lanes. Under other crash models only the ordinary lane waits, since a member on a 64 kbit/s link
  would otherwise pace a storm of alarms. Under Byzantine faults nothing waits, since any faulty peer could then hold every origin back.

### What a later review left open

A reading of the finished machine found thirteen more holes. Among them were a split after a closing had deleted an emptied member's only stream, and a Byzantine source that starved a member with repeated pieces.
These remained, and [a later entry](streams-holes.md) closes the first three and takes up the two decisions above:

- **A thief can silence the key that replaces the stolen one,** by splitting the slot that the folder had just signed. Only `--close` ends that. Dropping the old key's unfinished slots would lose accepted broadcasts at every renewal.
- **A Byzantine member can keep a forgotten vote back until its voter next restarts,** and then bind it to that batch. Health shows the voter as a fault, but only from then on.
- **A stolen key's tags can open any number of instances at its successor,** within an accomplice's first status and while the old epoch is open.
- **Two Byzantine members can still make an origin give up a ranked stream** where quorums are not strong, if one feigns a blank folder and the other stays connected but silent.
- **The range of a `missed` runs to the end of its stream** if the next batch was lost with its origin's folder.

## Speed

Sixteen machines in one process, with real signatures, the discovered protocol for `byzantine:2`, and alarms of 300 bytes. Each figure is from one run on a busy host. The script was a throwaway, and benchmarks on real sockets decide.

| | Old | New |
|---|---|---|
| CPU seconds for 1,500 alarms at 500 a second | 19.4 | 14.5 |
| Syncs, and rows written | 19,784 and 215,000 | 19,747 and 159,000 |
| Bytes sent | 50.6 MB | 54.4 MB |
| CPU seconds for 31,000 alarms at 16,000 a second | 25.0 | 24.7 |
| Bytes sent | 165 MB | 178 MB |

An alarm takes the same rounds in both. The extra 8% of bytes is mostly the votes' tags and the stream's id in each header.

- **Folding old streams into a hash** takes a connection's first status, after 1,000 starts of one member, from 244,041 bytes to 1,766. Its CPU time still grows with the streams: 29 ms at each end for 1,000.
- **Waking a blocked stream** at first woke all above it, so catching up on 500 streams took 124 s under the profiler. Now only a stream that has moved wakes the next, and it takes 3 s. Streams are still
  fetched one after the other, a round trip each.
- **Flow control for bodies** was left out at first. An alarm then missed its second behind files on a link of 100 kB/s.

## Wrong guesses

- I evicted the oldest cached body. That is the one needed next, so a member with a small cache never caught up.
- I let a new key lose its seat on a moved folder, because it could not check the old tags. Replacing a device with its data is just that case, and its last broadcast was then stuck.
- I made a removed member wait for all its verdicts, which held up a closing behind an absent newcomer.
- I aimed for 2,500 lines, and the rules with their wire take 4,700. About 1,000 of those are imports and blank lines. The rest of the excess is what the prototype left out: changes-only statuses, pulling, bundles, bounds and health's facts.

## What remains before the switch

1. Run 100,000 new seeds on the final rules, and fix what they find. [The judge's entry](streams-judge.md) has the sweeps so far.
2. Put the longer life of instances into `testbed/streams/model/votes.py`, which has no stable counts. Only written cases cover it. No model has *after*, listing or pulling.
3. Port `live/` and the Byzantine member of `chaos/`. `Machine.voting_class` and `Machine.follows_offers` are their hooks. A live run with no relays must also override `Voting.may_begin`, which waits for a quorum's statuses.
4. Port the scripts for known losses, and run them on this machine.
5. Run a recorder on real processes under load, for pairs, `crash:3` and `byzantine:2`, and the fault test on separate machines.
6. Measure the rate, the p99 and the idle traffic against 0.7.0 on a quiet host, with the scenarios in which Byzantine members flood. One figure is known to miss: on a shared uplink of 2 Mbit/s, an alarm beside a
   setting of 256 KiB takes 373 ms, against 96. The least window is one piece for each link, and pieces of 2 KiB give 99 ms.
7. Have nodes and `keys` write `Machine.drained` back into `group.json`, and make `--new-key` imply `--gone`. Without the first, a retired key can mislead an emptied member.
8. Make the edits that [the runtime's entry](streams-runtime.md) lists, turn on the migration, replace `docs/internals/controller.md` with `streams.md`, and delete the old machine.
9. Shrink `controller/`. Without the old machine it has about 12,800 lines, and the aim is 9,500.
10. Write the short list of what no runtime can avoid, and have someone else try to refute it. The model's entry has its first four items.
