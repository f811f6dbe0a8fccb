# What fresh seeds still found, and which limits are true

## The problem

The redesigned runtime had passed 100,000 seeds that it was debugged on, and 99,998 of a fresh range. The manual also
listed five limits that read like faults. Every fresh range had found something, so ranges ran without a break on 32 cores
(about 400 seeds a second) while the code changed.

## What they found

The first 200,000 seeds had six kinds of failure, besides a new warning that was too eager, and three were wrong or lost
deliveries. A rate of two in 100,000 had been luck.

| Seeds | What happened | Cause | Fix |
|---|---|---|---|
| 487232 | Files of a correct origin went slot by slot | The quota for payloads is by flow, and a payload left undecided in a sealed epoch filled it for good. The reconnecting liar had nothing to do with it. | Each stream is sure of an eighth |
| 494143 | A member lagged and looked well | It had taken the value, so its peers were content, but it heard from too few to see it stable | A warning of its own |
| 1073973, 2000131 | A duplicate | A liar sent an old id in another stream without marking it a repeat, while an old disk was still fetching the first | Nothing counts as new while the flow's other streams lack what the peers reported |
| 1192681 | One member delivered, and the rest had not after 120 s | A lying origin trickled the payload to the members whose votes were needed. It was their first choice until more than the liars had *taken* the value, which could not happen. | Once anyone else has voted for it, the origin has 24 s. Other sources must then beat its rate, so liars cost a correct origin 3 s each. |
| 1092563 | An accepted broadcast never arrived | The origin lost its disk, and so did the one peer with the receipt for its lost vote. That peer got its lock back from others, and the origin never learnt of the dispute. | Values carry the origin's seal. A stuck origin asks, and peers show what they voted for. |
| 1121175 | A member stayed behind for ever | One peer held the values, one had skipped them and had no digests, and the pruner had lost its disk | A holder remembers that a correct member has pruned them, and says so. The skip itself was needless too: a new witness is now tried first. |
| 1032952 | An origin delivered alone | An old disk sealed one epoch at each tick, and broadcast in the next | It seals all at once |
| 1055841, 1117823 | `behind` for ever | A value was stable on one disk of two, and the group then grew | Health asks whether that quorum outlasts f |
| 2169615, 3030529 | A warning for ever | The slot was stuck in a sealed epoch, but its broadcast had arrived in the next | The history notes that an id came again. A member that is absent from such an epoch shows as `behind` until then. |
| 4175456 | 0.2 s added to a burst | Votes that had no room were asked for again after their senders had closed the slot | Stable slots are then fetched at once |
| 5097073 | `recovering` for ever | Only 16 payloads ahead are fetched, and the first 16 had been lost with the origin's disk | An origin tries all its own |
| 6095328 | Two members were a second late | They skipped at once only if every peer had pruned, and each was the other's peer | Peers that lack the value do not count |
| 8049930 | `recovering` for ever | The same as 5097073, behind a full quota | What an origin has lost needs no quota |
| 8016276 | One member delivered alone | Beside f liars, a removed member was cut off while it was still fetching the payload for a vote that the rest needed. That is one fault too many, but an operator cannot see liars. | It stays connected for up to `overlap_seconds` more while any member reports a value that is not stable |

Seed 2169615 was also a fault of the scenario, which took a second disk on the strength of one member's health. It now
needs everyone's, and so does the manual.

Any change to the wire or the liar changes every seed's story, and seeds that were kept as tests passed without testing
anything. So each fault has a scripted test in `test_lost_disks.py` or `test_shares.py`, which was seen to fail without its fix.

The first version of the new warning fired in 1 seed of 25,000, on values that a few members had taken in an epoch that
was then dropped. Outside open epochs it now needs more holders than there are liars.

After the last fix, seeds 9,000,000 to 9,099,999 ran for the first time, and all passed. The range before had two failures, so that is partly luck:
about 1.5 million seeds ran in all, and the later ones still found a new fault every few hundred thousand.

## The five limits

**A group of one on an old disk** was a fault. It believed its own clean stop, so a copy delivered unread events twice.
It now replays them. The price is that a lone member's unread events are `replayed` after every restart without a position.

**A queue on a shared uplink** was a fault. A peer that delays its first pongs has a long path on record, and can then
trade that delay for queue. Capping the path at the other peers' would starve a member that really is distant. But a
queue that hurts the others shows in their pings, so a distant peer's window now follows the median of all links too.
One peer 120 ms away fetches a file over 2 Mbit/s, in simulated time:

| | Liar: median queue, worst | Correct peer: share of the uplink |
|---|---|---|
| Before | 36, 226 ms | 16% |
| The median of all links | 25, 140 ms | 16% |
| And each window spread over its round trip | 51, 233 ms | 86% |
| And a pause while the shared queue is long | 21, 135 ms | 86% |
| **And half the growth on long paths** | 19, 119 ms | 83% |

The 16% was a surprise. A window left in one burst, whose own 20 ms in the queue stopped it from growing.
The extra pings have a price where every peer is distant. At n=16 with 25 ms each way, a 256 KiB setting costs 1.21 copies and takes
21 to 22 s, against 1.10 and 18 s before.

**A lost disk with a wrong clock** is a true limit. Let x be accepted on a disk that then goes into a drawer, unsent, and
y on another disk. When the first disk comes back, nothing but the two clocks says which came first. Numbering lives
through a quorum would settle it only if `broadcast` waited for that quorum after each start, and an alarm in a blackout cannot.

**Eight streams** is a true limit, though the number is ours. A slot with two values may have been decided somewhere, so it
must be kept, and an origin that lost a disk looks like a liar that claims so. Bounded memory needs some bound on such slots.
It takes eight lost disks in one epoch, each with a broadcast in flight; it loses nothing, and a new epoch ends it.

**Unequal histories** is a true limit of this design, and equal defaults do not reach it. A returning member sees one peer that holds a value,
one that has forgotten it, and one that is silent. If the second lies and the third is slow, skipping loses an alarm. If the
third lies, waiting is for ever. A hash chain over each stream would let one holder prove a value. It was not built: it costs a
hash for each alarm and a second way to catch up, to mend a setting that the operator can simply make equal.

Finding the duplicate showed a limit that had not been listed. A member that has missed a liar's broadcast cannot tell
that its id has been used. The liar gains nothing by it, since it may send the same payload under a new id.
