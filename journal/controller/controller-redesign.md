# A controller that agrees against liars in everything it adds

## The problem

The proof covers one broadcast. Version 0.3.0 put streams, lives, catch-up, limits and epochs on top, and nine
scripts showed one liar (or none) breaking that layer under default settings. They had four causes.

| Cause | Scenarios |
|---|---|
| A restarted member sat out every open instance, so restarts added up, and instance names had to hold lives that a liar could choose | restarts add up, forked setting, many streams |
| Limits were shared: one backlog for a link, one history for all origins, one pause for a connection | lost alarm, split sets, evicted history, stall |
| A change of epoch ended the old one's instances half way | epoch split |
| Every message carried the payload, in one queue | slow link |

## What a restart is

This is the decision that the rest follows from.

| Option | Totality beside f liars | Streams of a liar | Cost |
|---|---|---|---|
| Lives in instance names (0.3.0) | only by holding values, and not during a restart | unbounded | none |
| One instance for each value, named by its hash, so that there are no locks to forget | fine | unbounded: nothing says which undecided instances may be dropped | `live --trace` could not show a violation of consistency |
| Deliver nothing until n - f members report it (`always-stable`) | fine, whatever is forgotten | bounded | n(n-1) more messages and one more round for each alarm, which makes the protocol's budget meaningless |
| Votes restored from the peers alone (`unsaved-votes`) | not when the whole group loses power: a lying origin then gets two values delivered | bounded | none |
| **Votes saved before they leave, and restored from the peers too** | a restart is a pause | 8 a lane | one sync for each step |

At 500 alarms a second, with 16 processes that share one disk on a quiet 32-core AMD EPYC, three runs each
(`python -m benchmarks.alternatives.controller_designs`; all four with a thread for syncs):

| Design | Median, ms | p99, ms | Busiest core |
|---|---|---|---|
| 0.3.0 | 4.6, 4.3, 4.4 | 14.2, 12.9, 13.1 | 0.50 |
| `unsaved-votes` | 5.6, 5.3, 5.3 | 19.3, 16.4, 15.1 | 0.57 |
| Saved votes | 10.0, 8.8, 8.8 | 23.6, 18.3, 18.3 | 0.69 |
| `always-stable` | 13.2, 12.3, 13.0 | 38.4, 26.7, 33.2 | 0.92 |

So saving costs about 3.5 ms, and is still cheaper than the other design that is right. We paid it: a substation that
loses power is the ordinary case, and an alarm has 100 ms.

An earlier entry rejected saved locks for two reasons. It measured a median of 16 to 21 ms, before there was a
redo file. And it held that asking
the peers fails, since a silent one may hold a lock. That is still true, but it is now the rare case: it takes a lost
disk, a lying origin and a partition at once, and the member counts as a fault for as long as it lasts.

Locks alone are not enough. The proof needs a node to go on acting on what it has received, and a liar does not send
its votes twice. So the saved state, and the receipt in each vote, hold who had sent what. A receipt is sealed with
the member's own key, because otherwise a liar could "hand back" a vote that was never cast and so silence it.

## Flow control without credit

The plan was credit for each origin on each link. Since open votes must be sent again on each connection anyway, it
was smaller to let the receiver drop what it has no room for, and ask again when it has. There are no frame numbers,
acknowledgements, backlogs or archive. The argument is an induction on the lowest open slot, which always has room.

An instance is dropped when n - f members report its value, not when it has sent all that it could. That is what
bounds memory, and it works the same for a listener that never sends.

## Files on slow links

Payloads above 512 bytes are pulled, from the origin first. Smaller ones stay in the votes, where a fetch would add a
round trip to each step. Coding was not needed: one copy for each member is already the floor.

Priorities inside the process do nothing once bytes are in the kernel or a modem, so each link has a window that
follows the delay of its pings. The smallest windows together are 16 KiB, or 65 ms at 2 Mbit/s.

`python -m benchmarks.controller.links`, 256 KiB, `byzantine:2`, one run each on a busy machine. The figures for 0.3.0
are from the scripts that reported the fault.

| | Copies for each peer | The file at 2 Mbit/s | Others' alarms, calm (median, worst) | Beside the file |
|---|---|---|---|---|
| 0.3.0 | 8 to 13 | | | 11 to 28 s |
| n=7 | 1.05 | 6.9 s (floor 6.3) | 38, 54 ms | 53, 86 ms |
| n=16 | 1.12 | 17.3 s (floor 15.7) | 77, 139 ms | 105, 296 ms |
| n=16, one queue for all connections | 1.12 | 17.3 s | 79, 191 ms | 97, 274 ms |

Known weaknesses: a peer can pretend that its path is 150 ms long, and so keep that much queue on an uplink that has
a single queue. And on a path longer than about 170 ms the window stays at its smallest, so files are slow there.

## A liar that broadcasts as fast as it can

Two such liars, beside 500 honest alarms a second at n=16, on the same quiet machine:

| Defence | Median, ms | p99, ms |
|---|---|---|
| None; the liars fill half the window | 85, 75, 87 | 165, 169, 174 |
| Read 16 of an origin's votes in each turn of the loop (removed) | 81, 65, 75 | 173, 164, 161 |
| Work on 128 undecided slots at once; from here on the liars fill the whole window | 69, 64 | 160, 135 |
| On 64 | 38, 36, 41 | 110, 133, 143 |
| On 32 | 26, 24, 25 | 169, 120, 124 |
| **128, and a fast origin held to 1,000 a second beside others** | 13, 14, 16 | 62, 63, 88 |

We guessed that the delay was the work in flight, and for the median it was. The tail stayed for as long as the members
were saturated, so the rate itself had to come down. The price is that a correct origin is also held to 1,000 a second
while others trickle. A smaller window (256 slots) was tried first; on a busy machine slower members kept falling out of it.

Pacing started when an origin passed half its allowance, which was too eager. In the first half second of a run at 5,000 a
second it held back the correct origin that sends half of them, which is the likely reason that the p99 there went from
86-112 ms to 220-245. It now [starts only above the allowance](controller-alarm-delay.md).

## Speed

A sync of the quick disk is now waited for in the event loop, and a thread is used only above 3 ms. By itself that took the
median at 500 a second from 7.3-9.2 ms to 6.0-7.3, the busiest core from 0.63 to 0.50, and the highest rate from about 5,300
to 6,400-7,200, and made the group keep up at 5,000 a second. The p99 at 500 did not gain: 17-21 ms either way. A shorter
switch interval for the interpreter's lock changed nothing.

The highest rate is still half that of 0.3.0 (5,700 to 6,400 against 13,300). The profile is flat: about 250 calls for an
alarm at a voter, of which SQLite's three rows are a sixth. Keeping the rows of open instances out of SQLite, handing fresh
entries to the reader from memory, and skipping votes that can fire no rule gave about a quarter together. Packing many
alarms into an instance would give far more, but the specification says that each broadcast is one.

## Epochs

Closing the old epoch at one instant for everybody is consensus, which we do not have. So a member only *seals* it:
it goes on voting, but delivers only what is stable. Muting the old epoch's origins was considered, and dropped because
it stops a straggler's broadcasts and gains nothing once the old keys are void.

## Versions

A version that is the slot's position needs no clock, but a broadcast that is sent again in a new stream then has two,
and members would keep whichever came first. So the version is a time in the agreed value, followed by the id. The id
does not cover the time, which lets an origin with a lost disk and a wrong clock accept at once and raise the time when
it has caught up. If a liar sends one id with two times, the higher comes as `replayed`, so programs still converge.

## Wrong guesses

The first version passed 100 seeds of restarts and epochs at once. The byte-level liar, its judge and the live run then
found about forty faults in it. These taught the most.

- *"Either enough peers hold a value or enough have pruned it."* That needs 2B + 1 correct peers, and a member has only
  2B. With one member dead, a returning one stuck for ever between two peers' floors. Digests now outlast values.
- *"A correct peer's quota fills only for a lying origin."* Some discovered protocols pass on a single liar's vote, so its
  junk filled correct members' quotas for a correct origin. The slots near the base now have room of their own.
- *"What follows a greeting is new."* Not at an origin that delivers on its own word and then loses its disk.
- *"Any running epoch's quorum makes a value stable."* A sealed one's may include a removed member.
- *"Pausing a peer by its processor time is fair."* Correct members that relay a busy origin use as much as it does.
  It bounds junk, but valid broadcasts need the pacing above.
- *"An epoch is drained when all have taken the same."* Not if one has taken something in a stream that the rest do not
  know, nor under `uniform`, where a dead member may have delivered.
- A shortcut that skipped most of the weighing of reports forgot those that came before a stream was known, and lost a
  confirmed broadcast in one seed of a few thousand.

## The Spin model

`testbed/controller/lives.pml` has one slot of Bracha's protocol at n=4 with a lying origin. It holds in 98,861 states
with lost disks, and in 967,791 with sealing and dropping. Each of six rules, taken out, gives a violation. A seventh,
that a fetched value waits until it is stable, makes no difference there: it matters only to a member that does not run
the stream's epoch, and the model has one roster.
