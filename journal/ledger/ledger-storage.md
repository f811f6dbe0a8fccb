# A log of our own beside RocksDB

## The problem

Folders get deleted, rolled back and corrupted between runs. A damaged folder must be noticed, or else look like an honest old disk. It
must never open as a state with a hole in the middle. And every local search opens five of them, so opening must be quick.

## Options

| Option | Why not, or why |
|---|---|
| Log and state both in RocksDB, with its write-ahead log | Least code. But a cut manifest with a newer write-ahead log could open as old files plus new writes, with a gap that no checksum shows. This was reasoned, not measured |
| SQLite or LMDB | 35,000 and 18,000 verdicts a second in the prototypes, against RocksDB's 73,000 |
| Checksummed log files, and RocksDB with its write-ahead log off | Chosen. The state is always the result of some prefix of the log, and each verdict is written once less. An append and sync takes 0.3 ms here |

A bad last record looks the same whether power failed or a bit flipped. The first is harmless, and the second must count as a lost disk, or
three cut logs would start as a smaller ledger. The `floor` file tells them apart: it says how much had been synced and saved. It is never
synced itself, since a stale value is only too low.

2,500 random corruptions of a folder (flipped bytes, cuts, garbage and deleted files) each gave either a refusal or a true prefix.

## What went wrong

**A full disk was taken for a corrupt one.** Errors were first sorted as "RocksDB's `IO error` is the disk, and the rest is damage". But the Python
binding writes a file of its own on opening, and reports that failure without the prefix. A process test that forbids writing caught a replica
setting aside a good disk. With five disks filling together, that would have stopped the ledger. Now only known messages count as damage.
On a real 200 MB file system, writes then waited at the reserve, all five restarted with no space left, and they resumed 0.3 s after space was freed, with nothing lost.

**One full disk stopped all writes** if it was the leader's, since the leader held writes back on its own account. Followers now report their room,
and writes wait only if fewer than three replicas have any.

## Start-up

From forking five replicas to the first saved write takes about 120 ms, where tens were the aim. No timer is involved, and the election and first
sync take about 11 ms. The rest is opening RocksDB (8 to 40 ms) and 20 TLS handshakes at 9 ms of CPU each under OpenSSL 3.0. Ed25519 keys in place of
P-256 changed nothing (9.7 against 9.3 ms). Sharing one connection between each pair would halve the handshakes. It was not built, because in a real `search` the
ledger was ready 60 to 90 ms before the coordinators had finished importing.

Once the rest of a start had become quicker, the ledger was the last to be ready, and the handshakes got a second look. The signatures had been the wrong suspect. This
machine's OpenSSL is set to prefer P-384 for the key exchange, which it computes with general big-number code.

| Key exchange | CPU for a handshake, both ends, best of 30 |
|---|---|
| P-384, the system's preference | 5.4 ms |
| X25519 | 1.4 ms |
| P-256 | 1.5 ms. Chosen: the certificates use it already |

Where OpenSSL keeps its own default this gains nothing, and it gives up a newer OpenSSL's post-quantum exchange. Here a replica went from its start to having a leader in 65 to 85 ms
on a busy machine, where it had been 160 to 220, and was again ahead of the workers. Opening RocksDB is 15 ms of that. It holds the interpreter's lock, so a thread cannot hide it.

## Rows

| Layout (`benchmarks/alternatives/ledger_row_each.py`; busy machine, three runs) | µs to store a verdict | µs to read one for the learner |
|---|---|---|
| A row each, decoded (format 1) | 8.4 to 12.1 | 6.9 to 10.2 |
| A row each, left encoded | 6.8 to 7.4 | 5.3 to 7.0 |
| A row a batch, decoded | 4.8 to 8.6 | 3.6 to 3.9 |
| A row a batch, left encoded | 4.9 to 8.2 | 2.4 to 3.2. Chosen |

A row is filed under the position of its last verdict, so one forward seek finds any position, and a row of format 1 is simply a row of one. Nothing is
migrated. Format 3 kept that and made the row opaque: see [ledger-parcels.md](ledger-parcels.md), and [ledger-index.md](ledger-index.md) for the keys.
