# An image votes twice

A Byzantine origin signs two batches for one slot. A member votes for the first, is restored from an image, hears a quorum that lacks its vote, and votes for the second. With eight members under `byzantine:1,crash:1`, that splits the correct members.

## Abstaining

`benchmarks/alternatives/controller_abstaining.patch` makes every start abstain in the slots from before it, until all peers have handed its votes back. It takes the origin's word for which slots are new. A real version could not, so this is the least that abstaining costs.

| | Without | With |
|---|---|---|
| The written case of the split | Splits | Does not |
| Written cases that fail | 0 | 6 |
| Seeds 0 to 199 of `liar-4` in which an accepted broadcast never arrives | Not run; none in 1,500 seeds of all groups | 11 |

A member cannot tell a restart from an image, so each restart becomes a crash in the open slots. Beside f dead members such a slot stalls, and so do all later alarms of its origin. `a_restart_amid_a_broadcast_stops_no_alarm_beside_dead_members` shows that. It was not taken.

## Saving votes at a quorum

Before a member first acts on a batch, it sends all its peers an `Intent`, and waits until a quorum has it on disk. Peers hand it back like a vote. Two quorums share n − 2f members, of which the image and the other faults take f, so this needs over 3f members.

| One alarm, in the simulator with 1 ms links | Frames | Bytes | Last delivery |
|---|---|---|---|
| Nine under `byzantine:1,crash:1` | 44 → 175 | 6,413 → 20,152 | 3 → 5 ms |
| The network `triangle-9` | 36 → 168 | 5,126 → 18,866 | 4 → 6 ms |
| The network `ring-15` | 78 → 472 | 10,703 → 50,787 | 5 → 9 ms |

It closes the hole, on real processes too. It is on only for thresholds with both crashes and Byzantine faults, where an image beside all the liars is within the model. Rates were not timed.

- **On a network it is off.** It broke the test that links carry the bytes that a plan reports, and a plan's price is the point of a plan. Plans would have to price it first.
- **Under Byzantine faults alone it is off.** An image is one of the f faults there, which the proof covers even if it votes twice.
- **Release 0.8.0 counts as having saved,** so an upgrade need not stop the group. The guard is whole once all have upgraded.

## Saving each vote

That first design saved one intent for each batch, and had two holes. An image that was taken after the intent and before the vote could not tell that it had voted. And two running copies could both have their intents saved.

Now the vote itself is written to the folder, saved by a quorum, and only then sent. Each answer lists what else that peer has saved of the key in the slot, and counts only if the voter's folder has all of it. Two quorums share a sound peer, so of two folders the later is refused, unless it has the earlier one's votes too. Either way, the votes that leave are for one batch, or are those of one run of the protocol.

Telling folders apart by a nonce in each intent would also stop second copies. But a restart would then be a fault in any slot with two batches, and one correct member could deliver alone.

| One alarm, with 1 ms links | Unsaved | Each batch | Each vote |
|---|---|---|---|
| Nine under `byzantine:1,crash:1` | 44 frames, 3 ms | 168, 6 ms | 238, 12 ms |
| The network `triangle-9` | 36, 6 ms | | 253, 14 ms |
| The network `ring-15` | 78, 6 ms | | 970, 30 ms |

The delays of the last two columns and of the networks are in steps of 2 ms.

**On a network it stays off.** `Epoch.saves_votes` can turn it on, and the table was measured so. But every alarm would then cost up to twelve times the messages that its plan reports, and break the plan's limit on delay. Its votes would also wait for answers that cross relays, so a Byzantine relay could hold up any alarm until its route is given up. That breaks three promises on every day to keep one after a restore beside a Byzantine member. The fix that is left is to have the search price and prove such messages, which a request gets today by counting the restored member as Byzantine.

## Where a third or more may fail

No rule can keep one payload for each version there, unless a restart may stop alarms. Take b Byzantine members and c crashes, with f = b + c and n ≤ 3f. Divide the members into M, of b Byzantine members with the origin among them and c others, and L and R, of at most f each. With six under `byzantine:1,crash:1`, each has two.

1. In one run all of M is correct, and R has failed in silence. The origin sends the alarm A, so L must deliver it.
2. In another, all of M is correct, its c others have just restarted on their own folders, and L has failed. The origin sends the alarm B in the same slot. A restart is no fault, so R must deliver it.
3. In the third, L and R are correct, and their links to each other are slow. So are those between R and the c others, until these are restored. The b Byzantine members act towards L as in the first run, and towards R as in the second. The c others run the first, are put back to images from before it, and then hear only M and R. That is b Byzantine faults and c crashes.

L cannot tell the third run from the first. R and the restored members cannot tell it from the second, since an image equals a folder after a crash at that time. So L delivers A, and R delivers B, under one version. An independent review found this sound, and noted what it does not show. A runtime could later hand everyone both, so that the sets end equal, although programs have by then acted on conflicting commands. That has not been tried. The argument uses no clock, and holds for any number of messages. It fails only with storage that cannot be put back, or if a restarted member may wait for L.

## Other ways, only reasoned

- **Abstain only where two batches have been seen.** Correct origins would pay nothing. But the liar can show the first batch to the other members later, so the split remains.
- **Lease ranges of slots at a quorum.** That finds older images cheaply. An image from within the last lease still looks like a restart.

Nothing cheaper seems to exist. A decision needs f + 1 correct members to have seen the batch, and the cheapest protocols use no more. A quorum that includes the image can avoid the other f, and a restart beside f dead members hears just such a quorum.
