# Damage that nobody reads

## The problem

Two scripts flip bits in a running leader's tables and list requests until the damage is met. Once followers answered lists, neither could make a replica notice. They had depended on luck, and that showed two weaknesses.

- Unread data was checked only a day after a replica's start, however small the state.
- That check read through the kernel's cache. A state that fits in memory was never read from the disk until a reboot, which a power cut gives to all five at once. Three rotten disks are then a lost ledger.

## Options

| Option | Why not, or what it gave |
|---|---|
| Send some scans to the leader again | It still depends on what engineers happen to read. Not built |
| Run the daily check every few seconds | Each run flushes the table and makes a checkpoint on the replica's loop, and still reads the cache. Not built |
| Open the live folder a second time, read-only | A compaction that deletes a file would look like damage. Not built |
| Keep a checksum of each table file and the manifest, and read them again past the cache | Chosen. Those bytes never change, so it needs no database and runs on a thread |

Both scripts pass unchanged. The pace is 2 MiB a second, so a pass takes 9 minutes for 1 GiB and 14 hours for 100 GiB. That reading is the cost, also on an idle cluster. The dropping of cached pages was not tested on a disk that really rots.

## What it leaves

Damage from before a file's first pass is left to the daily check and to compaction. The log and `meta` are checked when they are read, and at each opening. Setting a disk aside for rot in an old log entry, which is about to be trimmed, would give up a whole state.

The scripts now meet the scrubber first, so they no longer test an error inside a scan. `test_a_table_opens_again_while_the_error_that_closed_it_is_alive` still does.
