# Verdicts travel in parcels

## The problem

The leader's loop spent about 32 µs on a verdict, and 17 of them moved its 750 bytes through TLS, sockets and files to four followers
([ledger-throughput.md](ledger-throughput.md)). Seven times the work of 50 machines needs over 60,000 verdicts a second, which is 16 µs for everything.

## Options

Bytes a verdict, for 6,000 distinct verdicts of four searches in the order of their making, with zstd at level 1:

| Verdicts compressed together | 1 (format 2) | 16 | 32 | 48 | 128 |
|---|---|---|---|---|---|
| Each body under zlib first, as workers sent it | 1,021 | 466 | 449 | 441 | 427 |
| Bodies as plain JSON | | 190 | 167 | **158** | 147 |

Compressing takes 2 to 3 µs a verdict and opening 1. Level 3 saved 3% for a third more time.

| Option | Why not, or why |
|---|---|
| Unpack each body where it is vetted, and pack it again for a reader | As small, but another zlib gives other bytes, and a saved verdict must come back as it was sent |
| A trained dictionary | Could save the 40 bytes between small parcels and large. But it is a file that every later release must keep, and it ages with the search |
| **Workers send plain bodies, and the vetter compresses up to 48 together** | Chosen. Keys and labels go on the outside, and the same bytes then serve the log, the table and the feed |

A body of 16 KiB or more keeps its zlib, so that long traces still fit a command.

## Repeats

This design had been put off because it seemed to need a second way to apply a batch with repeats. The next wrong guess was that such a batch is rare:
with 1 to 5% of verdicts repeated, most batches have one. So a parcel is never opened or rewritten for it. The row keeps the parcel whole, and lists
the places that got no position. That wastes about as many bytes as there are repeats, and one loop judges every verdict.

Entries that earlier formats left in a log are wrapped as they are applied, and earlier rows as they are read, so neither has a path of its own. An offer's verdict
is wrapped without compression: five replicas with different builds of zstd then still write the same bytes.

## The feed

The learner must not get a verdict that is inconclusive, withdrawn, disputed, an engineer's own, or the second for its key. A row says at its saving whether it holds any
such, and who made it. Only disputes come later. Testing each key against them would have slowed the feed for good after a ledger's first dispute. So a dispute marks its key's
positions, and one seek tells whether a page has any. A row that may be amiss is opened and judged by the old rules, and the rest go out unopened.

The learner itself took 16 µs a verdict on a busy machine, and 12 after two changes (5.6 on a quiet core). It gathers counts for as long as they cannot fill a table, so the table is halved at the same
verdict and the weights are the same bytes. And it decodes a trace by its types. What is left is flat, so more would need several processes. On separate machines it used 80% of a
core at 88,000 verdicts a second, so it is the next limit after the leader.

## What it gave

With vetting spread over the replicas, 500 worker machines saved 2.1 to 2.7 million verdicts a minute, where 462 had saved 1.1 to 1.3. The index was then a third of the
leader's loop: see [ledger-index.md](ledger-index.md). Fifty million verdicts take 15 GB, where they took 28.

| `benchmarks.ledger.load`, quiet machine, alternating runs, with those changes and the index's | 0.2.0 | After |
|---|---|---|
| Flat out from eight writers | 26,000, 37,800, 36,600 | 62,600, 69,400, 59,500 |
| p99 at 20,000 a second | 138, 64, 66 ms | 34, 38, 53 ms |
| CPU for the whole run | 265, 222, 226 s | 128, 121, 131 s |
