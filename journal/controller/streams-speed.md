# The speed of the machine with streams

The switch required that the rate, the p99 delay and idle traffic be no more than 10% worse than release 0.7.0's. In the median they are better. What is still worse is at the end of this page.

## Figures

0.7.0 (da520680) and the new machine took turns on 32 quiet cores of an AMD EPYC. Every run is listed. The first table is of commit 4ed19c06, with
`benchmarks/controller/targets.py --seconds 8 --seed 4101` and `benchmarks.controller.links --n 7`. Bytes were counted on a busy machine.

| Figure | 0.7.0 | Streams |
|---|---|---|
| `loopback`: p99 in ms | 45.3, 39.8, 30.3 | 48.5, 42.9, 34.2 |
| The same: worst | 87, 61, 46 | 103, 93, 87 |
| `sites`: p99 | 81.3, 83.6, 74.1 | 84.4, 71.6, 69.8 |
| `spam`: p99 | 81.1, 59.4, 44.8 | 60.2, 47.8, 42.1 |
| `files`: p99 | 147.1, 113.6, 84.8 | 134.6, 83.0, 73.0 |
| The same: largest member in MiB | 67, 66, 66 | 81, 90, 92 |
| `rate`: alarms a second | 21,458, 16,422, 25,340 | 23,671, 29,810, 26,804 |
| `idle`: bytes a second | 392, 392, 392 | 294, 294, 294 |
| `lone`: bytes | 13,790, 13,054, 13,422 | 15,133, 15,975, 14,712 |
| An urgent alarm beside its origin's 256 KiB on 2 Mbit/s: median in ms | 64.5, 69, 49 | 74, 64, 50 |
| The same: worst | 163, 153, 148 | 178, 164, 74 |

Only `loopback` was worse, and its worst delays suggested a pause. The guess was the burst of counts and closed instances at each heartbeat. Timing each turn showed garbage collections
of 25 ms instead: an instance and its candidates referred to each other. One line breaks that cycle, and is the only change to speed in commit 1a825981 (`--seed 5201 --repeats 2`, and `links --n 16 --kib 128`):

| Figure | 0.7.0 | Streams |
|---|---|---|
| `loopback`: p99 in ms | 41.4, 36.5, 41.2, 38.5, 37.4, 38.2 | 36.2, 32.9, 34.1, 33.9, 29.8, 31.4 |
| The same: worst | 104, 67, 71, 66, 71, 67 | 66, 63, 53, 59, 47, 53 |
| The same: largest member in MiB | 54 | 53, from 61 |
| 16 members, an urgent alarm beside a setting: median in ms | 182, 180.5, 181.5 | 203, 178, 170 |
| The same: copies of the setting for each peer | 1.11, 1.11, 1.11 | 1.20, 1.20, 1.19 |

[The manual's figures](../../docs/figures.md#controllers) are of commit 96ffb552. There one run of `sites` had a p99 of 157 ms, so that scenario was run nine more times. A star marks a run in which the machine's
processors waited over 20 s in all for its host.

| | p99 in ms |
|---|---|
| 0.7.0 | 128\*, 292\*, 86, 89, 78, 78, 193\*, 97, 99 |
| Streams | 140\*, 77, 84, 77, 278, 71, 122\*, 83, 81 |

So two runs of 15 had a high p99 on a quiet host, and none of 0.7.0's 15 did. The worst delay of one, 697 ms, fits a TCP timeout that was followed by a second. With two members down, every
status is needed, and a lane stops 64 slots past the stable one. In both machines' simulators, one link that stalls for 0.65 s holds up the whole group in this way, the new one somewhat more.
Whether chance or the new rules made the difference is not known.

## Large bodies

One regression was known: an alarm beside a setting took 360 ms against 71, because the least window was a piece of 16 KiB on each link. Porting the old machine's tests of slow links showed
four more, which no benchmark has. 16 of the 34 cases in `tests/controller/traffic/test_slow_links.py` failed at first.

| Problem | Cause | Change | Failing cases after it |
|---|---|---|---|
| An alarm waits behind pieces, and a liar can lengthen that queue | A window of whole pieces, with a count as the acknowledgement | The old machine's window in bytes, from 2 KiB, with random pings | 7, for this row and the next two |
| Members with five turns a second delivered 37 of 150 settings | A slow turn looked like a queue, and a tick sent one frame | The same window, which tells a stall from a queue, and as many frames as fill it | |
| A body of 1 MB never arrived if connections lasted 3 s at 130 kB/s | Each connection began it again | A pull says how much the member has from that peer | |
| With 16 members an alarm still took 0.87 s | The shortest round trip was timed behind the other links' pieces | One ping on each new connection | 6 |
| A slow downlink got bodies twice, and fell behind a load of 70% | A pull asked for the body that was being pushed, and pushes ran on beside it | A pull takes over from the push, and ends before a body that is cached. A push in progress gets three seconds | 5 |
| Each pull began with a new source's small window | Sources take turns, because one may lie | Without liars, a source that has served well is kept | 3 |
| A member stayed at one slot for as long as later ones were pushed | Any push put off the next pull, though only offers were lacking | Only the next body does | 0 |

Options that lost:

- **Smaller fixed pieces** (`piece_bytes=2048`) gave 99 ms for the alarm, but would leave busy members an eighth of their rate.
- **The acknowledgement's number inside each piece** needs no `Ping`. But then nothing can time a new connection, which the fourth row needs.
- **Going on with a body from another peer**, as the old machine did. A liar's first half then spoils a correct peer's second, and nobody can be convicted. That took the old machine a rule of its own.
- **Telling all counts when a member has caught up**, so that peers show it as `up` sooner. It changed no case: under load the member still lacks a batch that is on its way.

## A slow origin

One setting of 1 MB from a member on 40 kB/s made the group warn that it was outside its proof. Three members of four lacked what the origin had, so all three were `behind`. Now the origin is, as long as
nobody else has the batch and several lack it. That was not enough on real processes: one peer had the body after 30 s, and another went on waiting for the origin until 44 s, since its pieces kept coming.
A member now turns to the first peer that has a body which only its origin has had for ten seconds. Turning at once would fetch bodies twice on a slow downlink, where the peers' counts come a heartbeat late.

## A lone alarm

It sent 23,400 bytes against 13,400. The guess was the second count. In fact 9,600 bytes were listings: with a stream's first count, every member listed it again to every peer, which might have deleted it as empty at a closing.
Now a member does that only for a peer that shows the epoch as closed, or when it comes to.

## What is still worse

- A lone alarm takes about 13% more bytes. A count is told again once it is stable, a vote has a tag, and a header names its stream and its body's hash. On `ring-15` the reported bound for a link between sites rose from 7.3 to 10.3 kB, and an idle day fell from 205 to 194 MB.
- The benchmark shows 7% more bytes for a setting among 16 members. In the simulator the same setting takes 1.04 copies, so the rest is probably the second counts of the alarms before it.
- A flood of files takes 13 MiB more memory, which was not traced.

One weakness is the old window's too. A connection keeps its shortest round trip for good. If that then grows by more than 50 ms on a slow link, bodies cross at 2 KiB a round trip until the connection is made again.
