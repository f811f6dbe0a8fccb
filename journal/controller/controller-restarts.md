# Restarts, old disks and order

This is about the runtime of versions 0.1.0 to 0.3.0. [controller-redesign.md](controller-redesign.md) says what replaced it.

## The problem

The proof assumes that a node never forgets and never changes a lock. A real node restarts, perhaps from a
backup, and cannot tell. Three things must still hold: it contradicts nothing that it sent, each origin's order
survives its restarts, and correct nodes deliver the same set even if an origin lies about having restarted.

## Locks

| Option | Current disk | Old or empty disk | Cost |
|---|---|---|---|
| Save every lock before its message leaves | a restart is only a pause | the node equivocates: a liar that the model did not count | median delay 16 to 21 ms against 6 to 8; p99 26 to 38 ms, which misses the target |
| Ask the origin which instances are new | a lying origin calls an old one new | the same | none |
| Ask the peers what they hold from this node | needs every peer's answer, so one dead peer blocks it | the same | none |
| **Put each node's random life in the instance id** | silent in older instances: a crasher | the same | 9 bytes a restarted member in each batch |

Only the last never contradicts a lock, whatever the disk, and it takes the syncs out of the protocol's rounds.
The first is kept as `benchmarks/alternatives/live_designs.py saved-locks`.

A node's very first start is exempt, on the operator's word; otherwise one liar could silence everyone with no
restart at all.

## A liar that names stale lives

Lives have a price. A lying origin can name old ones for ever, and so make restarted nodes sit out its own
broadcasts. Version 0.1.0 stated this as a limit, and after one rolling restart it was the normal state of a group.
With Bracha at n=4 it takes one restart: b sits out, the liar gives its READY to c alone, c delivers, and nobody else
can tell c from a liar. We had looked only for ways to let the restarted node vote, and each fails:

| Option | Why not |
|---|---|
| Peers refuse a stream with a stale life | A liar tells each peer another life, and honest streams are refused. And a node that refuses is one more crasher, while the others have not heard yet. |
| Save which streams a node has joined | An old disk forgets, and a patient liar opens its instances before the restarts. |
| Ask the peers what this node sent | A silent peer may hold a lock. Going on without it risks two values, which is worse than a missing one. |
| Reset the lives by a new epoch (0.1.0) | An operator's job, and it relied on clocks. |
| Add a round of "I decided" messages | Right, but a voucher that restarts forgets, so the vouchers need a disk, resending and limits of their own. |
| **Hold the value until f + liars + 1 nodes report it** | Chosen. |

The vote is not what is needed. Crashes, however many, cannot make two values be decided; they cost only totality.
So the second half of Bracha's protocol is enough, and it needs no locks, as there is only one value to speak of.
We then saw that catch-up already is that half: nodes report their counts, and take a value from liars + 1
witnesses. Only the last step was missing, which is to deliver at f + liars + 1 reports and not before. It took no new
message. A verified protocol always leaves that many correct nodes, since n > 2f + liars is a theorem.

Whether a stream is stale is judged when a value's turn comes, and not when it is decided: a liar can park decided
values behind a hole until the restarts are over.

What is left is a value that some node delivers before it has heard of the restart. That node cannot know that
anything is amiss, so the only cure is to hold every value always. A liar can force just that, by telling each peer
another life (`live_load --liars fickle`), so we know its cost at 500 alarms a second: a median of 15 ms against 4,
and a p99 of 32 to 40 ms against 12. It would miss the target, add a step to every protocol, and hide a wrong
protocol's lack of totality from live runs. So a node counts as faulty while it restarts, and no longer.

## Order across incarnations

- Independent streams for each incarnation give the same set, but two settings can swap across a restart.
- Cutting the old stream off where the new one begins breaks the same set: one node may already be past the cut.
  Agreeing on the cut is consensus.
- **Chosen:** a stream names the point after which it is delivered, and repeats the unconfirmed tail under the
  alarms' first tags. A repeat with the same payload is skipped, and anything overtaken is delivered as `late`.
  The log is then a function of the decided values alone, so the set agrees however the origin lies.

Tags begin with a time, so that they rise across incarnations. A fault test set the clock back along with the disk:
lines accepted before the peers had answered got low tags, and every member called the newest settings `late`. We
first made `broadcast` wait for the peers after each restart. Our own randomised test hung, because it fed a line to
the first node up after a blackout, as a substation would. So accepting never waits, and the stream decides: a low
tag is on time if its stream is of the life that accepted it, and follows the stream that delivered last.

The same repeat heals instances that more than f restarts have stranded, as after a blackout of the whole
group, and carries broadcasts into a new epoch. We had expected three mechanisms, and needed one.

## Delivering once

Wrong guesses, in the order in which they fell:

1. *A sealed mark with the peers detects an old disk, so that is enough.* A live run at n=2 showed a duplicate.
   The node broadcast at once, took its own new alarm as proof that the doubtful part was over, and then fetched
   its older ones. What is overtaken now stays doubtful.
2. *The first peer to connect has the mark.* Not if it restarted too. A restarted node now hears all its peers,
   or n - f and two seconds, before it takes anything old. Found by reading, and pinned by a test.
3. *Syncing before the hand-over is at-most-once, and that will do.* Under load a sync is nearly always under
   way, so a kill would nearly always skip a few deliveries in silence. Hence the bookmark and `replayed`.

4. *A mark every 25 ms leaves too small a gap to matter.* A test that stops the marks and puts the disk back got
   every one of those broadcasts twice. See below.

## A disk that lacks only its last moment

A mark can prove a disk old, but never current. To the peers, a node that delivered and then lost that write looks
just like one that died first. So either the hand-over waits for the peers, or some doubt remains and must be shown.

| Option | Cost |
|---|---|
| Hand over only what a quorum has acknowledged a mark for | A round trip and about n more frames for each sync, and with f = n - 1 nobody is left to ask. Not built. |
| Lease a range of tags ahead | No delay under load, but after each crash a whole lease is in doubt, and at a low rate that is everything missed. Not built. |
| Trust no disk: all that is not provably new is `replayed` | Simple and safe, but each plain restart would turn its whole downtime into `replayed`. |
| **The same, narrowed by what the peers remember sending** | One comparison for each batch sent, and one small frame for each connection. |

An earlier life can have delivered only what some peer sent it. So each peer notes, when it loses a connection, the
highest tag that it has sent for each origin, and tells the next life. All must speak, and from memory, since any
one may be the only sender and its disk may be old too. A peer that is silent, has restarted or lies can only widen
the doubt. A program's own position settles it outright, which is why the manual recommends `--after`.

A clean stop is believed in the same way, only if no peer has met a later life. That needs a life to hand nothing
over before an honest peer knows of it, so unread events wait for n - f. A group of one has nobody to ask: its disk
and a copy of it are the same bytes, and only the program can tell them apart.

Reading the code for this found a second duplicate. An origin that comes back after its peers have pruned its last
broadcast repeats it, and it passed for `late`. The history now keeps each origin's highest pruned tag.

Catch-up stays off until a node knows of a loss. Always on, it would mend what a wrong protocol or a runtime bug
leaves undone, and live runs would confirm both.
