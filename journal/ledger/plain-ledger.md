# Plain code where the ledger had speed to spare

This goes on from [ledger-less-bulk.md](ledger-less-bulk.md).

## The problem

Searches save about 20 verdicts a second, the target is 10,000, and the ledger took 30,000 to 45,000. That margin was held by code that a reader had to
study: a process pool, a frame parser, a cache, and an index written as raw bytes. I replaced each with the plain way, and measured what it cost.

## What changed

Single costs are CPU time on a busy 32-core machine, old and new in turn.

| Was | Is | Lines saved | Cost |
|---|---|---|---|
| Keys looked up together, and filed by patching a position into prepared bytes | A loop over the verdicts, with no `get_many` or `put_many` in the store | 85 | 6 to 12 µs to apply a verdict, against 4 |
| A pool of vetting processes with its own frames and restarts | `ProcessPoolExecutor` | 85 | Not measured alone. It is most of what is left of the loss below |
| A frame parser on `asyncio.Protocol`, with classes for each end | asyncio's streams, with the same frames | 85 | None for one call at a time; 17 to 20 µs a call against 12 to 14 with 32 at a time |
| Bulk held while three followers were 8 MiB behind | Nothing | 20 | See below |
| The newest 4 MiB of log kept in memory; small memtables; pipelined snapshot chunks | The page cache; RocksDB's defaults; one 4 MiB chunk at a time | 55 | A rebuild of 1.4 GB took 8.6 and 10.9 s, against 5.4 on another day. The rest is too small to tell apart |

Together, on a quiet machine, they leave 21,700 to 25,200 verdicts a second in six runs, and the p99 at 10,000 a second is 81 to 96 ms, against 45 to 77. Side by side on a busy one it was 12,900 and 17,700, against 29,800 and 25,100.

Followers apply a verdict in a twentieth of the time that vetting it takes, and apply no more than the leader. Three can only fall behind on sick machines, under a load
that no search makes. One that is behind still does not stand for leader, and one that is far behind still copies the state. If three are behind and the
leader dies, writes wait for one of them to catch up, as [ledger-slow-followers.md](ledger-slow-followers.md) describes.

## What stayed

I expected uvloop to join small writes by itself, and deleted the code that does. With 32 calls at a time on one connection, a call then cost the server 70 µs
instead of 12, since each reply was a system call. A coordinator's reads are such a load, so that code came back.

The standard pool has sharp edges. In Python 3.11.7 its thread dies if a process is lost while a cancelled job is queued, so jobs are shielded from cancellation.
Its processes load the parent's script, which now needs a guard. After a replica is killed under heavy bulk, Python warns of the semaphores that it then cleans up.

## Why the p99 rose in 0.4.0

At 10,000 a second, the p99 of a batch had gone from 28-55 ms to 45-77. The suspect was `SegmentLog.trim`, which now deletes old files on the event loop. That was a wrong guess.
Deleting a file takes 4 to 5 ms, once for each 8 MiB, which is every four seconds at that rate and about hourly in real use.

A sixth of the benchmark's batches have 256 verdicts, and vetting one of those takes 43 to 46 ms of CPU. 0.3.0 split a batch among several processes, and now one does it all.
No engineer waits for a batch, so both are left as they are.
