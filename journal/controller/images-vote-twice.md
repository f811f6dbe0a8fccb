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
- **Two copies that run at once can still vote twice,** since a peer saves both intents.

Networks, groups of 3f or fewer, and second copies remain a known issue.

## Other ways, only reasoned

- **Abstain only where two batches have been seen.** Correct origins would pay nothing. But the liar can show the first batch to the other members later, so the split remains.
- **Lease ranges of slots at a quorum.** That finds older images cheaply. An image from within the last lease still looks like a restart.

Nothing cheaper seems to exist. A decision needs f + 1 correct members to have seen the batch, and the cheapest protocols use no more. A quorum that includes the image can avoid the other f, and a restart beside f dead members hears just such a quorum.
