# The slowest saves

## The problem

At 20,000 verdicts a second the p99 of a save was over its 50 ms target in two quiet runs of nine ([ledger-bulk.md](ledger-bulk.md)). The syncs of all five
replicas stalled together, and the guess was that they waited for a flush, or for the file system's journal.

## The trace

Each replica logged its syncs, flushes, deletions, vetting and late turns, and the slowest 2% of saves were set against those. There were two causes.

**Compactions.** Most slow saves met a sync of 28 to 44 ms, often with no flush under way. The kernel's block trace showed RocksDB's threads writing 24 MB and more at once,
although `bytes_per_sync` was 1 MiB. The binding's library does not import `sync_file_range` at all. Built so, RocksDB ignores that option, and a file goes to the disk whole
when it is complete. That is also why a rate limiter had changed nothing: it paced the writes to the page cache.

With `strict_bytes_per_sync` such a build calls `fdatasync` instead. The binding has no setter for it, so it comes from a small options file, which takes 0.5 ms to load.

**A follower without assistants.** Eight writers choose among four followers, so one often takes nothing for a while. When a writer then came to it, it vetted on its own core
until its assistants had started, and 9 to 22 saves took up to 134 to 178 ms. The p99 is the 20th worst. This happened in 7 of 18 runs, and had been put down to opening connections.
A follower now also starts assistants when its log grows by 1 MiB a second. They cost it about 50 MB.

## Options

Six alternating rounds on a quiet machine, with the trace on and pieces of 512 KiB. The last row started its assistants at once:

| Design | p99 of a save, ms | Worst save | Syncs over 10 ms | p50 of a sync |
|---|---|---|---|---|
| Whole files | 41, 43, 44, 45, 47, 57 | 56 to 150 | 37 to 67 | 0.8 to 1.0 |
| Files synced in pieces | 34, 34, 37, 38, 39, 41 | 46 to 171 | 2 to 14 | 0.8 to 1.1 |
| That, and reused log files with `fdatasync` | 33, 35, 35, 37, 38, 38 | 39 to 178 | 1 to 5 | 0.6 to 0.7 |
| **Pieces, and assistants ready** | 32, 35, 35, 35, 37, 38 | 45 to 53 | 1 to 17 | 0.8 to 1.0 |

Reused files save 0.3 ms a sync, which is lost in a save. They would leave old records behind the end of the log, and a file's length would no longer say what a power loss may take.
This disk's ext4 has no journal, so they may gain more on one that has. `benchmarks/alternatives/ledger_syncs.py` keeps them.

The pieces are 1 MiB, so that a disk whose syncs take 10 ms still lets a compaction write up to 100 MB a second. Fewer background jobs were not tried, since one file was enough for a stall.
Nor was direct I/O, which some file systems refuse, and which would leave new files out of the page cache.

| The final code without the trace, quiet machine, alternating | Before, four runs | After, eight runs |
|---|---|---|
| p99 | 45, 47, 104, 111 ms | 30, 33, 33, 34, 35, 35, 35, 36 ms |
| Worst save | 64 to 224 ms | 41 to 49 ms |
| Flat out | 52,700 to 64,800 | 53,700 to 67,100 |

The search changed between those two builds, and its verdicts were 8% smaller afterwards. The first table used the same verdicts throughout.
What remains is the benchmark's own bursts, which queue for vetting.

At 50 million verdicts, alternating on eight busy cores with the same verdicts, the p99 was 49, 36 and 40 ms against 74, 30 and 48 before. Flat out it was 41,000, 39,400 and 49,700
against 44,200, 42,800 and 43,700. The p99 of a look-up was higher in each pair, 3.1 to 3.3 ms against 1.4 to 2.6, and 2.4 in a fourth run. The cause of that was not found.

## A small write

It was expected to be mostly the disk, and is not. One command every 10 ms, medians of three alternating runs on a busy machine:

| As it is | Log file written beforehand | The loop syncs, with no thread | No sync at all, as a bound |
|---|---|---|---|
| 2.6, 3.4, 3.6 ms | 3.0, 3.0, 3.1 | 2.6, 2.7, 3.0 | 2.2, 2.5, 2.7 |

`fdatasync` alone takes as long as `fsync`, since the length changes. The rest is processes waking in turn with cold caches: 2 ms of the leader's CPU, and 1.3 of each follower's.
Nothing was changed. A loop that syncs would also stop its heartbeats whenever the disk stalls.

## Idle

Of the 21% of a core that an idle cluster used, the replicas had 15: the leader 5.2 and each follower 2.4. With no client at all they use 5 to 6%, for their ticks and heartbeats.
The rest is the cluster's own calls, among them six commands a second. Ticking from a plain timer, and not polling for a checksum scan, gave 4.2 to 5.1% against 4.9 to 5.9, and was not kept.
Slower ticks would slow a failover.
