# The index of keys

## The problem

Once verdicts travelled in [parcels](ledger-parcels.md), all that a replica did for each was to look its key up in RocksDB and file it. With 500 worker machines
the leader's loop was still full, at 37,000 verdicts a second. Filing took 21% of it and looking up 14%, and the two were nearly half of a follower's loop. The rate fell
by a fifth as the ledger grew from nothing to 3.6 million.

## Options

`benchmarks/alternatives/ledger_index.py` at 12 million keys, one run side by side on a busy machine:

| Look up and file every key | µs a key on the loop | On RocksDB's threads | Worst wave |
|---|---|---|---|
| One memtable of 128 MB and a filter of 10 bits (format 2) | 5.6 | 6.1 | 7 ms |
| A filter of 16 bits. Each false hit unpacks a block. Chosen | 4.8 | 7.2 | 8 ms |
| And binary keys in place of hexadecimal | 4.7 | 6.1 | 6 ms |
| And memtables of 4 MB, merged at the flush. Chosen | 3.9 | 6.7 | 9 ms |
| A hashed memtable, with binary keys | 3.4 | 6.8 | 5 ms |
| Sorted runs in numpy, in memory only | 5.4 | 0.9 | 906 ms |

Binary keys gain too little for a second kind of key in every old ledger. A hashed memtable sorts itself whole for each ordered scan, and the checksum scan makes 80 of those a second.
Sorted runs were the expected winner. But a binary search misses the cache as a skip list does, so they need filters, merges in steps, and a form on disk: a second RocksDB, and numpy in every replica's start.
Sorting a wave's keys first, with or without RocksDB's insert hint, gained nothing beyond the noise. Nor can a thread do the filing, since the binding holds the interpreter's lock while it writes.

## Looking up once

No structure made a look-up cheap, but five replicas were each making the same one. Whether a key had a verdict when the ledger held P of them is a fact that never changes.
So the replica that takes a batch looks its keys up in its own state, however old, and the log carries P and what it found. Applying needs only the keys saved since P, and
each replica keeps the latest 260,000 in sets. The sets are no part of the state. A replica that has just started, or whose sets do not reach back to P, looks every key up and
writes the same bytes. The leader takes no batches while its followers can, so it makes almost no look-ups, and its cost no longer grows with the table.

That also made small memtables worth having, since their price is paid in look-ups:

| Memtable, MB; batches of 160, four runs side by side on a busy machine | 0.5 | 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| µs to apply a verdict, at every replica | 3.0 to 4.2 | 3.0 to 4.2 | 2.6 to 4.1 | 3.5 to 4.3 | 3.7 to 4.7 |
| µs to look it up, at one | 3.4 to 4.3 | 2.3 to 3.1 | 1.6 to 2.1 | 1.5 to 1.8 | 1.2 to 1.6 |

With memtables always waiting to be merged, their number no longer says that a flush is over, and the log may only be trimmed once it is. So a thread waits for each flush.

| Five 8-core machines and 500 simulated workers, saturated; runs vary by 15% | Verdicts a second | The slowest follower's loop |
|---|---|---|
| Small memtables | 69,000 to 84,000 | 98% busy |
| And looking up once | 77,000 to 86,000 | 60 to 66% |

At saturation a batch queues for a second or two, so it is tested against 150,000 recent keys. In sets of 8,192 that was 12% of the leader's loop. Sets of 32,768 cut it from 1.1 µs a key to 0.55, and
freeing one stops the loop for 3.5 ms. Twice that size gave 0.45 µs and 6 ms. Filing remains the largest item, at 15 to 18%.

## What I had not expected

At first I changed only the filter, since no other option gained 1.5 µs more on this machine. The worker machines' cores were half as fast, and there the same work decided the result.

The slowest saves at 20,000 a second are not the index's. In four runs on a busy machine, with a p99 of 28 to 36 ms, most of those over 33 ms came while the five replicas compacted on their one disk, and the rest with a burst or at the start.
Limiting compaction's rate was not tried: at full load it could stall writes instead.

## At 50 million

| `benchmarks.ledger.load --verdicts 400000 --seconds 10 --rate 20000`, 14 cores of a busy machine, alternating | Empty | `--preloaded 50000000` |
|---|---|---|
| Flat out | 60,700, 61,600, 57,300 | 51,100, 52,100, 51,600 |
| p99 of a save at 20,000 a second | 37, 60, 88 ms | 34, 35, 31 ms |
| p99 of a look-up by the whole key | 2.5, 1.2, 2.1 ms | 2.7, 1.8, 1.6 ms |
| By 16 digits | 3.0, 1.2, 2.6 ms | 3.4, 4.0, 2.3 ms |

Filling the table through the catalog took 462 s, or 108,000 verdicts a second with every key looked up, and RocksDB never slowed its writer. With one large memtable it had taken 560 s, on a busier machine.
