# The controller's last five known issues

## A liar's trickle

In seed 50050881 the liar served 333 bytes a second, and that run's least rate was 200. So it was making progress, and the start ended by itself after five minutes. At the default rate, a liar could do the same for hours with a gap of 1 GiB.
We listed all that a start waits for, and found a second wait that a liar could pace: the window of a batch that it alone has named, which is over eight minutes at the default share.

| Option | Outcome |
|---|---|
| Never wait for a lane that only its origin serves | Two liars can serve each other's lanes |
| Never wait for a gap | An emptied member would be `up` while it lacks history that all its peers have |
| Give each gap a fixed time | A liar signs the next gap, and a correct sole holder's history is lost |
| **Wait only for the member's own key, and for what an honest set has** | Chosen. Health already judged gaps so, and both now ask one question |

Such seeds were one in 100,000, so we ran only those with files, liars and the low rate, which are one in 23. Seed 61005923 soon failed, on the old code too, and with no start in it. One body earns credit for 24 s, and a slow source
is asked twice. But the second request began at a good pace, which cleared the first failure, and so on for ever. A source that has overrun now stays marked. At the default rate the largest body takes 16 s, so this matters only with a lower one.

The model has no timers, and already lets a member skip any old batch, so neither this nor the next rule changes it.

## A fork that too few can count

We had looked only for ways to make the skipping member count the fork, and each let liars cause a false `missed`. The other side is easier. The fork's place is old, so the few members that recognize it may skip it too, and then nobody has delivered it.
They now fetch it only if a quorum has not skipped that place, because a quorum without its liars is an honest set. Asking for just an honest set fails, since liars can say that they have not skipped and then not count.

The price is that a correct origin's lost branch at an old place is `missed` by all, where a minority would have had it. A branch that a lagging member delivers before the place is old to it can still be left out of a count.

## A reopened FIFO

| Option | Outcome |
|---|---|
| Leave each line in the pipe until it is whole, with `tee` | It needs native code, polling no longer waits, and a line that is longer than the pipe is refused as before |
| Compare the FIFO's times | Writes change them too |
| **Widen the FIFO** | Its capacity lives exactly as long as its bytes. A FIFO at the default capacity is therefore new |

If the FIFO cannot be widened, or its writer has resized the new one, the line is refused as before. A writer that narrows a FIFO to the default in the middle of its own line, while the node is down, would defeat this.

## Sending again after an upgrade

A resent line now carries the start of its old id, and a converted folder keeps 8 bytes for each old broadcast. Giving the event its old id would let a liar claim any id, since the oldest ids bind no payload.
Dropping the event would leave members with different versions of one setting. So it comes as `replayed`. A liar gains only that its own broadcast is `replayed`.

## A failed disk without its message

The database is written in a thread, and the next read raises its error. If that read was a program's call, such as opening a reader, the error went to the caller and not to the driver. Every call that can touch the store now stops the controller.

## A slow restore on a ring

The record of the failed run shows 1.5 MiB a second of new broadcasts, and delays of 40 s even at members that had had no fault. The member was `up` 6 s after the load ended. We expected that pushed batches which a lagging member throws away
would halve its rate, so we compared it with the bound, backlog / (capacity - load), in the simulator. Seven members had a share of 1 MiB, and one was emptied and given 2 MB/s with a round trip of 50 ms.

| Load, as a part of the capacity | 0 | 0.2 | 0.5 | 0.65 | 0.8 |
|---|---|---|---|---|---|
| Seconds until `up` with a backlog of 6 MiB, and the bound | 4, 3 | 5, 4 | 6, 6 | 7, 9 | 11, 16 |
| The same with 16 MiB | 10, 8 | 11, 10 | 11, 17 | 14, 24 | 61, 42 |

It can beat the bound by skipping. The waste is real but shows only near saturation, where 121 MB arrived for 72 MB delivered.

The same record showed something else. After each of four rounds, the other members repeated the same six `missed` events, because the old copy's heads lay at forgotten places and were handed over each time. Each is now reported once.
