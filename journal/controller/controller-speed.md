# Making a Python controller fast enough

This is about the runtime of versions 0.1.0 to 0.3.0. [controller-redesign.md](controller-redesign.md) says what replaced it.

## The problem

The targets at n=16 are a p99 under 20 ms at 500 alarms a second, 5,000 a second sustained, and twice Bracha's
load for the discovered protocol, in the step function that the replayer uses and with no native code.

Profiles of a committee member showed two regimes. At 500 a second nearly every message is its own frame, and
the socket write is the largest item: 0.34 of 2.24 s, against 0.30 s for the engine with the step function. At full load
frames fill up, and the engine takes 2.9 of 4.7 s. We had guessed that sealing would matter. It took 3% and 2%.

## Design

- One turn of the event loop gives one frame for each peer and at most one sync. Batches grow with the load by
  themselves, and no timer delays an alarm.
- A send to many is encoded once. Only the seal is made for each peer.
- An instance compares a small value with the one it knows before it hashes anything.
- Two syncs lie on an alarm's path, the origin's and the receiver's. A thread does the waiting. On a RAM disk
  the median fell from 7.5 to 3.0 ms, so the syncs were most of the delay.
- So a sync covers one small record in a redo file that is overwritten in place, and SQLite commits four times a
  second. Before, each sync followed a SQLite commit of several pages.
- An instance that has delivered and sent all that it ever could is dropped. Archiving such instances had been
  2.0 of a saturated node's 7.6 CPU-seconds, and is now 0.2 of 4.2.

## Alternatives

For version 0.1.0, on a quiet 32-core AMD EPYC, with a discovered 99-message protocol, in three alternating rounds
(`python -m benchmarks.alternatives.live_designs`):

| Design | p99 at 500 a second, ms | Busiest node's core | Most instances a second |
|---|---|---|---|
| A thread syncs; batches | 19.7, 13.1, 14.3 | 0.61 to 0.69 | 7,200, 8,100, 9,500 |
| `inline-sync`: no thread | 21.8, 19.6, 25.4 | 0.48 to 0.50 | |
| `saved-locks`: a sync in every round | 26.0, 26.2, 37.7 | 0.79 to 0.82 | |
| `no-batching`: a frame for each message | | | 3,400, 4,200, 3,500 |
| The first, with payloads of 4,800 bytes | | | 3,300, 2,800, 2,800 |

The alternatives' runs were shorter: 4 s against 10, and 8,000 alarms against 60,000. Syncing in the loop is the
real trade: it saves a fifth of the processor, but a node that waits for its disk answers nobody.

Packing many alarms into one instance would carry far more: see the last row, in which sixteen alarms' bytes
share an instance. It was not chosen, because one broadcast would no longer be one instance with the proven
cost, and the target is met without it. A program can pack for itself.

## The redo file, and dropping finished instances

Two sets of runs on 32-core AMD EPYC virtual machines, each alternating with version 0.1.0. The first had the redo file
and not yet the dropping. The second had both, on a host whose other tenants took much of its first round.

| | 0.1.0 | First set | 0.1.0 | Second set |
|---|---|---|---|---|
| Median at 500 a second, ms | 6.1, 5.3, 5.3 | 4.2, 3.9, 4.2 | 28.6, 6.7, 6.4 | 11.3, 7.6, 4.8 |
| p99, ms | 14.6, 12.4, 13.0 | 12.1, 11.8, 12.4 | 64.4, 19.4, 13.6 | 27.2, 19.0, 15.7 |
| Busiest node's core | 0.58 to 0.63 | 0.46 to 0.49 | 0.57 to 0.64 | 0.54 to 0.56 |
| Most alarms a second | 8,000, 9,500, 10,900 | 9,500, 8,800, 9,900 | 6,500, 7,600, 8,500 | 9,500, 11,500, 11,100 |
| p99 with a restart each second, ms | 18.9, 17.3, 14.3 | 18.0, 16.7, 16.5 | | 66.7, 17.7, 16.7 |

With SQLite committing every time (`database-only`, in the first set) the median was 4.6 to 4.7 ms, the p99 13.8
to 14.5 and the core 0.50 to 0.52. So the redo file is worth about a seventh of the delay, and the rest of the gain
came from smaller changes, such as a thread of its own for the syncs and reading new entries from memory.

We had expected more. The p99 moved little, and in the second set not measurably. Faster syncs also mean smaller
batches, so the processor's share falls less than the work for each step: what is left is mostly one socket write
and one read for each message. At 5,000 a second the p99 is 128 to 174 ms on the disk that all sixteen share, and
41 to 54 ms on a RAM disk in the two calmer rounds, so that tail is mostly the disk's. SQLite's checkpoints still run
in the event loop, and are the first suspect.

The ratio to Bracha's depends on the length of the run. With 12,000 of Bracha's alarms against 40,000 it was only 1.8
to 2.1 in the first set, for either version, as a short run hardly reaches the archive. Both now get 40,000,
which gives 3.4 to 3.7 for 0.1.0 and 3.5 to 3.9 now.

The first benchmark drew independent gaps for each origin, so a run lasted as long as its unluckiest origin and
reported about 400 a second for a rate of 500. It now draws a fixed number of uniform times.

## On a quiet host

Five more alternating runs at 500 a second, with almost no waiting for the host's cores, gave a p99 of 11.2 to 12.3 ms against 11.9 to 13.8 for 0.1.0.
The median was 3.7 to 4.2 ms against 5.1 to 6.1, and the busiest node used 0.45 to 0.49 of a core against 0.56 to 0.62.
