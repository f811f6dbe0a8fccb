# Where a verdict's time goes in the ledger

This is the work up to release 0.2.0. [ledger-bulk.md](ledger-bulk.md) goes on from there.

## The problem

The target is 20,000 saved verdicts a second with a p99 under 50 ms. The log alone, with a trivial application, saved 59,500 records of 230 bytes
a second on its first run. Through the real catalog it did a small fraction of that.

The wrong guess was that most verdicts would be failures, which the ledger only stores. The search climbs among correct protocols, so **90% are
passes**, and the ledger parses each one to balance its accounts. Applying a verdict took 132 µs on a busy machine. Without that test it took 18.
And all five replicas paid it, one command at a time.

## Options

| Option | Flat out, quiet machine, three alternating runs | |
|---|---|---|
| Test while applying (`benchmarks/alternatives/ledger_vet_in_apply.py`) | 2,990, 3,470 and 3,660 a second | |
| Test once before the log, in parallel, and log the findings | 21,460, 21,480 and 22,390 | Chosen |
| Let the worker state the classes of nodes, and skip the parse | not built | The ledger would take the worker's word on the very thing that it tests |

The test needs no state, so nothing forces it into the serial part. Logging its findings has a second benefit: a later release with a stricter
test replays an old log to the same state. Assistants start only once vetting has used a quarter of the leader's time, so a short search
starts none. They are new processes and not forks, because a replica has RocksDB's threads.

## Tracing a batch

That version saved 22,800 to 27,900 a second flat out, and its p99 was 112 to 484 ms at 20,000 and still 54 to 74 ms at 5,000. Timestamps at each
stage of the leader, at 5,000 a second on a lightly loaded machine, gave:

| Stage | p50 | p99 |
|---|---|---|
| Vetting, with the assistants running | 8.9 ms | 20 ms |
| Vetting flat out, while twelve assistants each started an interpreter | 11.5 ms | 108 ms |
| From the log to the answer, of which | 8.3 ms | 22 ms |
| - a sync, as the loop saw it; and the system call alone | 2.1; 1.4 ms | 9.6; 6.1 ms |
| - applying | 1.9 ms | 6.0 ms |
| The checkpoint, which stopped all five loops each 2 s | 5 ms | 18 ms at worst |

Nagle's algorithm, Python's collector and RocksDB's flush were suspects, and none was the cause. The checkpoint's time went into deleting old log files, 20 ms at
12,000 a second, and the flush took 1 ms.

The benchmark had also hidden two faults, since its eight writers send large batches. `benchmarks/ledger/crowd.py` has 500 workers, a learner and small urgent calls.
At 16,700 a second offered it saved 10,700 to 14,900. Batches under 8 KB were vetted on the leader's own core, and a request waited behind every batch in the log.

## What was changed

| Change | Evidence |
|---|---|
| The application says what is bulk. Bulk always goes to assistants, and only 512 KiB of it may be in the log unapplied | With 40,000 a second offered, a request's p99 went from 69 to 105 ms to 49 to 63 |
| One interpreter forks all the assistants, and sooner | One start's imports in place of twelve |
| A row for each batch, left encoded | See [ledger-storage.md](ledger-storage.md) |
| Waves of bulk, each applied in one write | Five replicas' CPU for a verdict: 421 to 330 µs, side by side on a busy machine, in batches of 16 |
| A parser with half the calls | 81 to 61 µs. A cache of parsed lines was not built: the benchmark repeats 2,000 texts, and would have flattered it |
| Up to 24 assistants and smaller parts; followers acknowledge before they apply | p50 fell by a third in two busy pairs of runs, but only from 32-34 to 28-33 ms on the quiet machine |
| Assistants run as batch tasks | On an overloaded machine each one that was woken took the leader's core. 4,400 to 5,500 a second, one pair of runs |
| Log files are freed on a thread, and replicas checkpoint in turn | Not timed alone |

| Quiet machine, alternating runs | Before | After |
|---|---|---|
| Flat out | 22,500, 24,600, 24,300 | 31,100, 30,600, 34,800 |
| p50 at 20,000 a second | 57, 43, 45 ms | 29, 33, 28 ms |
| p99 | 214, 193, 186 ms | 81, 156, 87 ms |
| 500 workers with 40,000 a second offered (not alternated) | 15,700, 16,100, 17,700 | 21,200, 24,400, 20,100 |

## The latency target was missed

The wrong guess was that small benchmarks would predict the gain. Applying a verdict takes 8.5 µs in a loop, and 15 inside a replica. Vetting takes 85 to 130 µs in a loop,
and 220 to 275 in an assistant. Cold caches and shared cores are the likely cause, but these machines have no hardware counters to show it. Pinning the leader to a core and
huge pages for its heap changed nothing.

The leader's loop then spent about 32 µs on a verdict, so at 20,000 a second it was two thirds busy, and batches of 256 queued. The profile was flat: 7 µs in RocksDB's index,
8 in the rest of applying, and 17 in TLS, sockets and copies. Two designs were reasoned about and not built. Applying in a second process would leave about 20 µs on the busier one, at the
price of a hop in every query and five more processes in every start. Having the assistants prepare compressed rows would save perhaps 6 µs, and needs a second way to apply a batch with repeats. That guess was too low: see [ledger-parcels.md](ledger-parcels.md).

## At 50 million

The first run found two faults that no small run showed.

- After a reopen, the Python binding ignored our options and loaded the saved ones, which hold no Bloom filter and an 8 MB cache. Testing that a
  new key is absent cost 45 µs in the large table. In a small one, the fix took it from 12 µs to 1.3.
- The background checksum scan took up to 7 ms of each 50 ms tick, and queries waited behind it. That was cut to about 0.5 ms.

With both fixed, flat out from three writers went from 3,600 to 10,200 a second, and the look-up p99 from 6.5 to 5.6 ms. Each is one run on a busy machine.

A look-up's own work is now 0.4 ms, and the rest is the round in which two followers confirm the leader. So the answer is found during that round, and the scan runs in steps a quarter
as long. The p99 then follows the machine: 3.1 ms with cores to spare, and 4.2 to 7.1 ms with more runnable processes than cores, where it had been 4.0 to 6.0. No gain shows through that noise.
