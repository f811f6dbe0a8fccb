# 500 machines, three times

[many-workers.md](many-workers.md) ended with 462 machines saving 2.7 times the verdicts of 50, against a target of 7. It guessed that more would
need several logs. That was wrong: one log is enough once its leader handles batches and not verdicts. [ledger-parcels.md](../ledger/ledger-parcels.md),
[ledger-index.md](../ledger/ledger-index.md) and [ledger-bulk.md](../ledger/ledger-bulk.md) have those designs. This is what the real machines added to them.

Each trial had new machines, so only figures within a row compare closely. The roles are as in [the manual](../../docs/figures.md).

| Commit | What it had | Thousands of verdicts a minute, 50 workers | Millions, 500 workers | Ratio | Burst p99 at 500 | Its repeats |
|---|---|---|---|---|---|---|
| `33e4ea6` | Compressed parcels, vetting on all replicas | 413, 353 (a slightly earlier commit) | 2.74, 2.11, 2.23, on one growing ledger | 5.4 to 6.6 | 0.80 s, used ledger | 20% |
| `1cef967` | One look-up for a batch, small memtables, no bulk at the leader | 422, 461, 423 | 3.93, 4.02, 3.97 | 8.7 to 9.4 | 2.22, 2.36 s; 1.24 on a used ledger | 12 to 16% |
| `f9c2ed9` | Searches stay small while more arrive; cheaper plans | 379, 369, 375 | 3.36, 3.30, 3.17 | 8.4 to 9.0 | 0.70, 0.80, 0.78 s | 3.1 to 4.6% |

## The first trial: the index, and not the network

The worry had been the tunnels, which cost CPU for each byte. They took 40% of one core of eight. The leader's loop was full at 37,000 verdicts a second.
Of 2,206 samples, 761 were RocksDB's writes and look-ups of single keys, and 220 were sending. The slower followers were 70 to 90% busy, so taking work from the
leader alone would have gained little. The rate also fell as the table grew, which a short run on an empty ledger hides.

## The second: the burst had become worse

The rate was met, and the 200 requests waited longer than in 0.2.0, which had 1.2 to 1.4 s. The first guess was the clients' TLS handshakes, as it had been before.
They were 4% of the coordinator's profile. Planning was 46%: each event planned all 500 seats again. The 20 hopeless requests that open the burst took all the
workers, and lost them to the others a moment later. Hundreds of workers also began alike before any key was shared, which is the likely source of the repeats.

| Option | |
|---|---|
| Plan less often | Not built. A new request would wait for the next plan |
| **No search grows past 4 workers while three or more open in a second, and a plan skips idle seats** | The third row |

The price is that a burst leaves most of a large cluster idle for that second. Its verdicts fell from 1.3 million a minute to under 0.1, and `rate`, whose ten
searches open together, loses about one second in 30. The wait matters more than the count, so we kept it. The rest of the fall between the last two rows is at both sizes, in candidates too,
so it is probably slower machines. No run separates that from the change.

## What is left

- Half of the burst's p99 at 500 is still the time until a request is in the ledger: a median of 0.3 s, against 0.06 s with 50 workers. It was not profiled again.
- Repeats are 5.9 to 6.9% when a second set of searches follows the first on one ledger. Gossip keeps 32,768 keys of a family, which is seconds at this rate. Asking the ledger
  before each check would be exact, and is the central question for each candidate that the design avoids.
- With the leader, the active coordinator and 50 workers killed, the worst of 40 requests took 0.30 s (second trial). With them cut off, it took 1.7 s (third). Each is one run, and requests came 0.75 s apart.

## A mix on 504 workers, in release 0.4.0

The workers ran on 63 virtual machines of 8 cores, with each replica and coordinator on a machine of its own. The machines are joined by tunnels, and
their processors differ by up to a factor of two. Each row is one run from an empty ledger, and every answer was proved again.

`python benchmarks/mixes.py mix --cluster ADDRESS --credentials DIR`, with the leader, the active coordinator and 13 of the worker machines cut off at the peak:

| Mix | Loose budgets: p99 (target 10 s) | All that got a protocol: p99, worst | All requests: p99 |
|---|---|---|---|
| `--unseen --seed 9172`, which includes `byzantine:3` | 4.5 s | 9.99 s, 14 s | 24 s |

The four slowest requests that got a protocol had budgets that the search met late. On an earlier build, with 400 workers searching, a replica's
state grew by 1.1 MB in 30 s, which is 3.3 GB a day.
