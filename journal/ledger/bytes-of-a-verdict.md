# The bytes of a verdict

## The problem

A year at 10,000 verdicts a minute came to 7 to 16 TB. [Parcels](ledger-parcels.md) had been sized for floods, at 158 bytes a verdict among 48. But 500 workers at that rate each save one
every three seconds. In a soak, 1,535 of 1,578 parcels of failures held one verdict, which zstd can only bring from 3,700 bytes to 815. The aim was 400, with the index, which takes about 45.

## Options

The content of 3,772 distinct failures from 240 real searches of 7 to 16 nodes, one to a row and interleaved, on a busy machine:

| Option | Bytes | µs to compress | Why not, or why |
|---|---|---|---|
| zstd 1, each alone, as before | 788 | 25 | |
| Plain rows, and RocksDB's zstd 1 on blocks of 16, 64 or 256 KiB | 493, 408, 381 | 9 to 15 | Too large |
| The same at level 6 | 423, 335, 300 | 46 to 58 | Every replica pays that at every compaction, and for every other row too. The log or the memtables would carry ten times the bytes |
| Level 6 and RocksDB's own dictionary for each file, 16 KiB | 328 | 89 | The same |
| A column family for verdicts, which would compress each once | as above | | The binding flushes one family at a time. With no write-ahead log, a crash could then keep the applied position and lose its rows. Reasoned, not built |
| A fixed dictionary where the verdict is vetted, at level 3, 6 or 15 | 445, 323, 282 | 17, 54, 755 | Paid once, at one replica. But 323 and the index are too close to 400 |
| **And eight phrases of a trace shortened to a byte first, level 6** | 285 | 60 | Chosen. Any bytes come back, since the signs are escaped |
| Taking the key and the build out of the content | 48 fewer | | They must then be stored beside it, so the gain is about 15 |
| All of them in one stream at level 19 | 177 | | The bound that a look-up cannot have |

I had expected RocksDB's dictionary to win, since it needs no code and follows the search as it changes. It does compress as well. What decided was who pays, and how often.
The fixed dictionary has the faults for which it was once rejected: every release must keep it, and it will age. A frame names its dictionary, so a later one can go beside it.

## The dictionary

`zstandard.train_dictionary` made it, with 160 KiB, k=2000, d=8, level 6 and the id 40001. Its 16,748 samples were shortened verdicts under random builds' names: failures of searches with two liars, failures of plans, the
verdicts of a soak and 500 passes. On searches that it had not seen, 112, 160 and 224 KiB gave 300, 286 and 287 bytes. A first one had seen only long searches, and gave 345 on a soak's short ones, so those were added.

| Verdicts that it has not seen | Content before | After |
|---|---|---|
| 2,733 failures of 30 other searches (`testbed/data/failures.msgpack.xz`) | 815 | 296 |
| 841 failures of another soak, as they were saved | 790 | 297 |
| The 9 among those that had a long note | 1,995 | 1,275 |

A million of the first kind, from 500 workers and one to a command, make 368 bytes each of table files. That counts rows, the index of keys, and RocksDB's indexes and filters. It leaves out the log, which is bounded, and notes.
They are the same 2,733 under new keys, which does not help a compressor that sees one at a time.

## What misses 400

- A note is up to 4,000 bytes of feature numbers, and no option brought a verdict with one under 1,000. The workers' allowance bounds notes at 0.55 GB a day, so they add 40 bytes to the average at this rate.
- Failures of plans have longer texts. Those on networks that the first dictionary had not seen took 378 bytes of content, where they had taken 964.
- Parcels of more than eight stay as they were, at 393 bytes of content among 48. The new way gave 322, but took 57 µs a verdict to pack and 69 to open, against 10 and 5. Only a flood makes such parcels, and then time matters more.

A small parcel costs about 75 µs more a verdict to pack, on the thread that vets, and 45 µs more to open. Nearly all of the latter is putting the phrases back.
