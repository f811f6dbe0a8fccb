# An image votes twice: abstaining was tried

A Byzantine origin signs two batches for one slot. A member votes for the first, is restored from an image, hears a quorum that lacks its vote, and votes for the second. With eight members under `byzantine:1,crash:1`, that splits the correct members. **This is still open.**

## Abstaining

`benchmarks/alternatives/controller_abstaining.patch` makes every start abstain in the slots from before it, until all peers have handed its votes back. It takes the origin's word for which slots are new. A real version could not, so this is the least that abstaining costs.

| | Without | With |
|---|---|---|
| The written case of the split | Splits | Does not |
| Written cases that fail | 0 | 6 |
| Seeds 0 to 199 of `liar-4` in which an accepted broadcast never arrives | Not run; none in 1,500 seeds of all groups | 11 |

A member cannot tell a restart from an image, so each restart becomes a crash in the open slots. Beside f dead members such a slot stalls, and so do all later alarms of its origin. `a_restart_amid_a_broadcast_stops_no_alarm_beside_dead_members` shows that. It was not taken.

## Other ways, only reasoned

- **Abstain only where two batches have been seen.** Correct origins would pay nothing. But the liar can show the first batch to the other members later, so the split remains.
- **Lease ranges of slots at a quorum.** That finds older images cheaply. An image from within the last lease still looks like a restart.
- **Save the first vote of each slot at a quorum before casting it.** This should close the hole where over 3f members run. It costs each voter 2(n − 1) messages and a round trip for each batch, and a sync at every peer. With eight voters of eight that is 112 messages more for each batch. Release 0.8.0 would never answer, so the group would have to upgrade at once. It is the fix that is left to try.

Nothing cheaper seems to exist. A decision needs f + 1 correct members to have seen the batch, and the cheapest protocols use no more. A quorum that includes the image can avoid the other f, and a restart beside f dead members hears just such a quorum.
