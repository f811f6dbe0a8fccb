# The speed of the rebuilt controller

All figures are from `benchmarks/controller/targets.py` on a quiet 32-core AMD EPYC virtual machine, with 16 processes that sync to one virtual disk. Lists give each of three runs.
The protocol has 99 messages in 3 steps. [Figures](../../docs/figures.md) has the final comparison with 0.5.0, at 79bf01f8. An earlier one was discarded, because the machine's host was starved and both releases had delays of seconds.

## Measuring loss between sites

The kernel had no `netem`. A relay of TCP streams can only guess what a loss costs, so the benchmark relays IP packets through a TUN device, and the kernel's own TCP recovers them.
With a round trip of 20 ms and 1% loss each way, the p99 was 71, 75 and 76 ms, without any tuning. A link carries over a hundred frames a second, so the next frame soon reveals a loss. A lone alarm that is lost waits for TCP's timer instead.

## Beside spamming liars

The first run had a p99 of 1,231 ms on a busy machine, with each member at 0.63 of a core. We suspected the limit on each peer's processor time. It was the reader: it yielded to the loop after 256 events, each turn of the loop includes a sync,
and the spam came faster than that. It now reads for 10 ms at a stretch.

| Variant | Spam a second | p99, ms |
|---|---|---|
| The reader fixed | 44,000 | 255, 212, 228 |
| And no limit on a peer's processor time | 44,000 | 183, 345, 205 |
| And 3% of a core for each peer instead of 15% | 37,000 | 91, 99, 109 |
| **The machine paces a lane that crowds out the others** | 4,500 | 63, 36, 48 |

The tighter share was dropped, although it nearly met the target. It slows a whole link, and so a busy correct member's votes in other lanes, and it does not count what a batch costs after it has been received.
The pacing costs the top rate, at which all origins are busy: about 20,000 alarms a second instead of 38,000. Those two are from different builds and machines.

## The p99 on loopback, which misses 20 ms

An alarm waits for four syncs in a row, and at each member first for the turn that is under way. A turn takes about 3 ms, of which the shared disk has a third. At 450 batches a second each member uses two thirds of a core:
14% to receive, half of it for signatures, 16% for the machine's ticks, 4% to send and 9% to sync, when measured beside other work.

| Variant | Median, ms | p99, ms | Kept |
|---|---|---|---|
| The loop waits for a quick sync in a thread, as in 0.5.0 | 13.6, 12.2, 12.8 | 37, 25, 26 | |
| The loop never waits | 12.6, 12.0, 12.4 | 27, 27, 29 | No: a sixth more processor time |
| No thread | 10.2, 10.1, 9.8 | 34, 36, 27 | No: a hung disk would freeze the program's loop |
| The first, on a RAM disk | 6.7, 6.5, 6.5 | 18, 17, 20 | |
| *Second set:* two queues instead of an event and a callback | 14.1, 11.7, 11.9 | 33, 24, 28 | Yes: 0.6 ms off the median on a RAM disk, and nothing measurable here |
| And a redo file so large that SQLite never runs | 13.5, 11.1, 11.7 | 30, 23, 24 | No |
| The same on a RAM disk | 5.9, 5.7, 5.8 | 17, 16, 16 | |
| A redo file of a quarter the size | 13.3, 11.4, 12.5 | 27, 24, 25 | No: within the noise |
| A batch every 2 ms instead of 5 | 12.7, 11.4, 13.3 | 27, 24, 29 | No |
| A batch every 10 ms | 16.1, 12.0, 13.7 | 35, 25, 30 | No |
| The interpreter switches threads every 0.2 ms | 14.1, 11.9, 12.1 | 30, 25, 25 | No |
| *Third set:* as kept | 13.9, 13.9, 13.4 | 28, 29, 27 | |
| Direct I/O | 12.7, 12.5, 12.2 | 26, 26, 26 | No: it needs a second way for file systems without it |
| Direct I/O with `O_DSYNC` | 12.5, 12.7, 12.1 | 26, 26, 25 | No |
| The same with no thread | 10.5, 10.4, 9.5 | 26, 24, 26 | No |

We expected SQLite to be the tail, as we had once before, since a read that misses the redo file's rows waits for its commit. It is worth 2 to 4 ms at most. No change to the shell reaches 20 ms while sixteen members
share this disk, and a RAM disk only just does. Each real controller has a disk of its own, which we have not measured. What is left is the processor time for each batch: a faster Ed25519 and fewer passes over the lanes in a tick would come first.

## Memory

A member used 43 to 77 MiB in every scenario, and while it took 300 payloads of 1 MB. The exception was `node --urgent` with 250,000 one-word lines waiting, at 165 MiB: each counted for 128 bytes, and took about 500. It now counts for 512, and the same run takes 87 MiB.

## On starved processors

With the group on four cores that other work shared, the four sites had a p99 of 1,088, 1,760 and 792 ms, while members used a quarter of a core. Four alarms make a batch too large to ride on a vote, so they pass the link's window for bodies.
Each stall of 60 ms halved that, down to 2 KiB, which is less than the busiest origin sends in a round trip. With a floor of 64 KiB, alternating runs gave 354, 246 and 420 ms. That floor would harm slow links, so it only shows the cause. Small batches now pass the window.

## Sites that are 20 ms apart

The protocol has three steps. With the benchmark's ranks and two members down, the last member delivers after two crossings for the busiest origin, and after two or three for the others. Its own delay is therefore 60 ms, and the target is 100.
A loss costs TCP a round trip of 40 ms, and some 15 more until later frames reveal it. Every later frame on that link waits too. At 1% loss and over a hundred frames a second, a link is held up for more than 5% of the time, so one TCP connection cannot do much better than 60 + 55 ms and the members' own time.

| Variant | Median, ms | p99, ms | Processor seconds |
|---|---|---|---|
| 0.5.0 | 70, 68, 68 | 286, 279, 277 | 50, 47, 47 |
| TCP alone | 68, 67, 68 | 128, 132, 129 | 52, 50, 51 |
| `--datagrams`: each short frame also goes over UDP, with the one before | 58, 59, 58 | 85, 87, 86 | 57, 57, 56 |

The copies are off by default. They double the packets of a protocol that was chosen for sending few, and they need a firewall rule.

## More tries on loopback

An alarm passes four members in a row. Each takes a turn of about 3 ms, which gives the median of 12. Four syncs of 1 ms, one signature and three checks would take about 4.5 ms.
These variants are in `benchmarks/alternatives/controller_delay.py`. Each run lasted six seconds.

| Variant | Median, ms | p99, ms | Processor seconds |
|---|---|---|---|
| As kept | 12.8, 12.2, 11.9 | 25, 25, 29 | 59, 58, 59 |
| A tick commits only if something waits for it | 12.0, 11.5, 13.5 | 26, 27, 30 | 59, 59, 62 |
| libsodium checks a signature, in 51 µs instead of 98 | 12.7, 12.0, 13.5 | 25, 25, 28 | 59, 57, 58 |
| No thread for syncs | 10.2, 9.7, 11.3 | 26, 23, 42 | 60, 58, 60 |
| All three | 9.6, 8.9, 10.0 | 26, 24, 34 | 59, 55, 59 |
| As kept, on a RAM disk, in a later set | 6.2, 6.3, 6.2 | 17, 19, 17 | 57, 57, 57 |

We had guessed that a faster Ed25519 would come first. It changes nothing, and neither does any saving of processor time that we tried. Only the disk moves the p99, so the target is still missed while sixteen members share one.
