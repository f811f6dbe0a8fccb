# Trusting no start

## The problem

After one restored disk, members that had been cut off got a confirmed command as `late`, and never carried it out. An origin signed once a quorum listed its stream, and under `crash:3` two quorums of seven share only the origin. A second copy of a key could also reverse two confirmed settings, because six of seven ranked a stream. The judge excused both.

## What was chosen

A process signs only alarms in a lane until a strong set has listed its stream, and it has delivered what they show of its name (`starting/past.py`). An alarm is urgent and has no expiry. A strong set now shares a sound member with every *quorum*, and not only with other strong sets. That is a quorum of over 2f, or everyone. On a network it is a quorum that no two placements cover. This one wait replaced `knows_past`, `_is_told`, `_has_past` and `is_witness`.

| Question | Options | Choice |
|---|---|---|
| How large a set? | Over (n + f) / 2, as before, or over 2f | Three images beside six of seven still drop a command, which a mutant shows |
| Do alarms wait? | A first trial held them too | No, or one dead member of seven would silence each restart |
| An early alarm and `late` | Mark early batches in the header, or let no alarm make a command late | The second. It changes no signed format, and needs no word of the origin's |
| A command in front of an alarm | Hold the alarm for a moment, reorder them, or refuse the command | Refuse, since a lane keeps its order |
| A full pipe or connection | Block, spool to disk, refuse the newest, or refuse what waits | Refuse what waits, after three seconds. Answers on standard output come in order, so refusing the newest would pile them up |
| Do a new start's counts confirm? | Within the model, the larger strong set is enough | They wait all the same. That also protects against more lost folders than the model allows, and makes every holder's past visible to its successor |

Two holes showed only while writing it.

- **An early alarm breaks the chain of *afters*.** A batch named only the highest other stream, and relied on that one to name the rest. A stream of early alarms names nothing. So a later batch also names the highest stream from which a command was delivered.
- **A listing is not an answer.** On a standing connection, counts wait for the heartbeat, so a peer could list the new stream and not yet have told of a second copy's last batch. Peers now tell those counts with the listing, and the origin waits for the answer to an `Ask`. Release 0.8.0 answers that too.

Under `uniform`, a member now delivers only stable slots. That deleted the handing back of votes under crash faults, and the wait for open slots.

## What it costs

| | Before | After |
|---|---|---|
| Strong set of 5 with 2 faults, and of 7, 8 and 9 with 3 | 4; 6, 6, 7 | 5; 7, 7, 7 |
| Ordinary broadcasts and commands after a start or a change | A quorum | A strong set, and one more round trip |
| Frames for a lone alarm in 6 s, under `uniform` crash faults, 3 and 5 members | At most 18 and 60 | 20 and 80, with one more message delay |

Nothing more waits for absent members where under a third may fail. Of 1,500 seeds, 464 had a broadcast wait for a strong set at some rest, and 78 a confirmation for a new start. Every run ends with as many dead as may be and a restart, so these are upper figures. Rates and delays on real machines were not timed.

## Wrong guesses

- I took the live runs to be untouched. They restart nodes beside dead ones and send ordinary broadcasts, so sound protocols came out as `violated`. There a quorum does, since the dead stay dead.
- After `attest`, I first waited only for what was sure to arrive. A connection that was made again lifted that wait for a moment, and a command overtook.
- A member whose stream a second copy had ended opened no new one while its broadcasts had to wait, and health then named nobody (seed 40001362).
