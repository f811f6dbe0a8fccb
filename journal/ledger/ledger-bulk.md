# Keeping batches off the leader

## The problem

Release 0.2.0 saved about 20,000 verdicts a second from 462 worker machines, and seven times the work of 50 needs about 55,000. Its p99 at 20,000 a second was also
over the 50 ms target. The leader's loop spent 32 µs on a verdict, 17 of them moving its 750 bytes: from the worker, to an assistant and back, to the disk, to four
followers and to the learner. All vetting ran on the leader's machine, while the followers used a third of a core ([ledger-throughput.md](ledger-throughput.md)).

This file is about the way to the log. [ledger-parcels.md](ledger-parcels.md), [ledger-index.md](ledger-index.md) and [vetting-passes.md](vetting-passes.md) are about what is
logged and applied. They changed together, so the totals below are their joint gain.

## Options

| Option | Verdict |
|---|---|
| **Any replica takes a batch, vets it and forwards the result** | Chosen. Replicas already trust each other, and a forwarded command keeps its client's name and number, so the replication protocol did not change |
| Workers vet and wrap their own batches | The ledger would take a worker's word on the thing that it tests |
| Several logs, split by key | Not built. The learner's one order and the disputes would have to follow, and the five loops would still apply every verdict between them |
| Apply in a second process | Not built. The profile suggests up to twice the rate, for a hop in every query and five more processes in every start. A thread cannot do it: the binding holds the interpreter during a write |
| The learner reads from a follower | Not built. Once the feed was stored bytes, it cost the leader about 5%, and the followers were nearly as busy |

Forwarding alone gained nothing: 31,900 a second flat out against 31,500, in one pair of runs, since the leader still got and logged the whole batch. The gain came when the
log held only what vetting made of it.

## Following the bottleneck

The last rows are from five machines of eight cores, with 500 of `benchmarks/crowd.py`'s workers on two more. Each is one run of about 40 s, in windows of 5 s after the
first, which is slower while assistants start. Two runs of the same code differed by up to 15%.

| Step | Evidence |
|---|---|
| Parcels in the log, and the leader takes its share of bulk. 500 real worker machines | 35,000 to 46,000 a second. The leader's loop was full, with batches of 75 verdicts |
| Workers avoid the leader, and the log is applied 24 KiB at a time instead of 128 | On one machine, saturated, three alternating runs: 48,000 to 52,000 a second against 44,000 to 49,000, and the p99 of a look-up 22 ms against 48 to 68 |
| A wave waits for room for 96 KiB, batches are twice as large, and memtables are small | 47,000 to 71,000, with the leader's loop only 80% busy |
| The window is 640 KiB instead of 256 | 69,000 to 84,000. Reading a request through the coordinator went from 24 to 35 ms |
| Keys are looked up once, by the follower | 59,000 to 86,000, in a slow swing |
| The throttle is proportional | 77,000 to 92,000 |
| A follower turns bulk away at 8 MiB behind instead of 2 | 80,000 to 92,000. At 2 MiB a compaction was enough, and workers drifted back to the leader |

I had shrunk the window to shorten the wait of urgent commands, reckoning that 256 KiB covered a round of 5 ms. But a follower acknowledges only between its own
steps of applying, and the tunnels add 2 ms, so the leader stood idle. One machine never showed that, because it ran out of cores first.

Applying in small steps had a cost that I had not foreseen either. Each step freed room for one batch, so under a backlog every wave was a single batch, with four messages,
four answers and five syncs of its own.

## The throttle

Workers had cut their optional checks by a fifth after each slow save, and added a little after each quick one. With a batch every 2 s, they kept cutting while the queue
drained, and then left the ledger underused for 15 s. A throwaway queueing model of 500 workers gave this share of the ledger's capacity:

| Offered, over capacity | 1.1 | 1.5 | 2 |
|---|---|---|---|
| Times 0.8 after a save over 0.2 s, else plus 0.04 | 0.89 | 0.85 | 0.83 |
| Times 0.85 after a save over 1 s, else plus 0.05 | 0.96 | 0.91 | 0.95 |
| The same, but only while the queue grows | 0.97 | 0.97 | 0.98 |
| **One second over the last save's time, with no memory** | 0.97 | 0.97 | 0.98 |

The last is the least code, and forgets a failover with the next save. Its price is a standing queue of 1 to 2 s for bulk when the ledger is full. Other commands pass that queue.

## The p99

At 20,000 a second on a quiet machine it is 40, 42 and 45 ms, against 59, 63 and 84 for 0.2.0. Six other runs gave 34, 38, 41, 43, 53 and 65, so the target was not met reliably. [ledger-tail.md](ledger-tail.md) found the causes.
A trace on a moderately busy machine:

| Stage | p50 | p99 |
|---|---|---|
| Vetting, in parts of up to 48 | 4.4 ms | 9.9 ms |
| From the log to the answer, of which | 4.0 ms | 21 ms |
| - one sync | 0.9 ms | 8.2 ms |
| The whole call | 12.8 ms | 31 ms |

The tail is the sync. In another trace, the slow saves came when the syncs of all five replicas stalled together for 20 to 34 ms, mostly 0.4 s apart, which is the pace at which
they take turns to flush their tables to the one disk. A writer's first batches, which open a connection, were the slowest of all.

Limiting RocksDB to 150 MiB a second, synced every 256 KiB, changed nothing: 43, 90 and 41 ms against 41, 43 and 65, in alternating runs. A lower limit would not carry 500 workers.
Syncing into files that were written beforehand might avoid the file system's journal, and was not tried. With a disk for each replica, and 40,000 a second from 500 workers, three
stretches of 4 s had a p99 of 43, 45 and 59 ms.

Parts of 20 verdicts compress worse. Their p50 was about 3 ms lower, in runs that differed in other ways too.

A first version started a task for each call so as to watch it. That delayed the send by a turn of the worker's loop, behind the making of its next batch. One watchdog for each replica replaced it.

## Failures

A leader that is cut off from its followers but not from its clients had never been timed. By its timers it would have named itself for 2.4 s, and clients believe a leader that does.
It now stops after 0.4 s without a quorum's answers, although it leads until the protocol gives up. Writes resume in 0.44 to 0.49 s, and did in 0.56 s across a real partition.

A killed leader cost a local cluster either 0.02 or 0.35 s. A follower that had not yet noticed sent the client back, and the supervisor keeps a dead replica's port open, so the
call hung. A client now asks such a follower to wait for another leader: 0.02 to 0.04 s in 32 kills.

A fixed patience with a silent follower would never save anything on a machine that is merely slow, so it doubles with each failure in a row.

A replica of 0.2.0 would have rejected a new leader's verdicts as malformed, and carried on with a different state. So every new entry starts with a byte that stops it.
