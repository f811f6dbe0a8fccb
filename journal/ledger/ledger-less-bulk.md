# What the ledger still needs for bulk

## The problem

Release 0.3.0 was built to save 80,000 verdicts a second, nearly all of them optional passes. Searches now save about 20 a second on 500 workers, mostly failures. The ledger must
still take 10,000 a second in its benchmark. [ledger-bulk.md](ledger-bulk.md) describes what had been built: any replica took a compressed batch, split it among assistant processes,
looked up its keys in advance and forwarded the result, and the leader logged it in waves.

## Options

`benchmarks.ledger.load`, flat out, in three alternating runs on a 32-core AMD EPYC virtual machine. Its host was noisy: the same code varied by a factor of two.

| Design | 94% passes, verdicts a second | 90% failures | p99 at 10,000 a second |
|---|---|---|---|
| 0.3.0 | 26,100, 33,400, 54,400 | | 28, 52, 55 ms |
| **Straight to the leader, which vets in up to six processes** | 30,200, 30,500, 44,800 | 16,400, 24,400, 28,900 | 45, 66, 77 ms |
| Straight to the leader, which vets on a thread (`alternatives/ledger_vetting_thread.py`) | 3,600, 4,900, 5,400 | 9,800, 10,600, 10,800 | |

On one machine, forwarding, compression on the wire, splitting, looking up in advance and waves together were worth less than the noise in throughput, and about 15 ms of the p99.
They were deleted, which took 360 lines from the ledger's own files. What they gained with five machines' cores, 80,000 a second, is no longer needed.

I had hoped to delete the processes too, since a failure needs no accounts balanced. A thread only just reaches the target with failures, and falls far short with passes, because it
shares the interpreter with the loop that applies the log. So the processes stay, as a plain pool that starts only when 256 KiB of bulk is waiting. A cluster that only searches seldom starts it.

## What it costs

A new leader starts its pool from nothing, so under 10,000 a second the slowest batch after a kill takes 0.2 to 0.7 s. Followers used to keep assistants ready for that. No engineer waits for a batch.

## What it gains beside the lines

Commands that are not bulk were vetted on the event loop unless assistants happened to be running, which is how one slow key stopped heartbeats. They now always go to a thread.

The benchmark's verdicts are a fixed file of 2,000 from real searches of 0.3.0. Today's searches save too few to sample in a few seconds, and the old mix is the harder one to vet.
