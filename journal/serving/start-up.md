# Starting forty processes for a tenth of a second of search

## The problem

`rbfoundry search --first` on an empty folder starts five replicas, two coordinators, a learner and a worker a core, and stops them
again. The same request takes about 0.1 s on a running cluster, so most of the command's wait is start-up.

## The design

- Every port is bound before the first fork. Early callers queue in the kernel, so nothing sleeps and retries.
- Three parents import side by side, and each forks its roles: replicas (31 ms of imports), workers (95 ms, most of it numpy) and
  coordinators (293 ms at first). One parent for all would add those up, and put the web server in every worker's memory. An idle
  worker is 40 MB.
- The command makes the certificates while they import.
- Stopping is SIGKILL, which every role must survive anyway. Only a ledger that existed before is first left to heal its replicas.
- Commands hold a shared file lock, and the supervisor waits for the exclusive one. That one mechanism gives sharing of a folder, and a
  stop after Ctrl-C or `kill -9` of the command, with no timer.

## What the time line showed

I expected the ledger's cold start and numpy to dominate. They came second.

| Found | Cost | Done |
|---|---|---|
| A logging library, used for one line of the web server | 84 ms of import | Standard logging with a JSON formatter |
| aiohttp reads all public certificate authorities on import | Part of a 76 ms module | Pointed at an empty file |
| Python's collector, during imports and at exit | 329 ms against 213 ms for the command's imports and exit | A high threshold, and a frozen heap at exit |
| 32 workers' TLS handshakes, in one queue with the request | The last lease came 160 to 220 ms after the first | Eight workers start at once, and the rest one by one |

The last was the surprise: more workers made the command slower. `benchmarks/alternatives/scheduling.py no-ramp -- cold --samples 10`,
three alternating runs with 32 workers on a shared machine at a load average of 27 to 40:

| | Median | Worst |
|---|---|---|
| Eight, then one every 8 ms | 0.87, 0.75, 0.71 s | 1.02, 1.01, 1.02 s |
| All at once | 0.91, 0.91, 0.99 s | 1.08, 1.16, 1.17 s |

Before that change, on a quiet 32-core machine and alternating with the baseline commit, ten tight requests a run:

| | Median | Worst |
|---|---|---|
| Baseline | 0.74, 0.90, 0.83 s | 0.93, 1.04, 0.98 s |
| With the first three changes | 0.70, 0.70, 0.76 s | 0.90, 0.80, 0.87 s |

And with all four, alternating with the baseline again on such a machine. The search also changed between these commits.

| | Median | Worst |
|---|---|---|
| Baseline | 0.73, 0.76, 0.81 s | 1.00, 0.90, 0.93 s |
| Commit `52f5e15` | 0.51, 0.47, 0.52 s | 0.76, 0.60, 0.59 s |

On a running, idle cluster nothing was gained: the worst of ten was 0.20, 0.13 and 0.20 s at the baseline, and 0.17, 0.15 and 0.19 s after.
For those runs the baseline's `up`, which failed on its own readiness call, had that one argument corrected.

One command from before the ramp, in ms from its start: supervisor 142, ledger ready 300, request saved 303, first lease 391, first winner 497,
saved 592, exit 648.

## A second look, for nothing

`benchmarks/interfaces/start_up.py` reads this time line from the logs. At 0.1.0, on a quiet 32-core machine, the medians of 20 commands in each of three
runs were: supervisor 146 to 157 ms, workers and coordinators started 273 to 317, first lease 363 to 388, first winner 467 to 515, exit 563 to 637.
So half of the wait is imports. I tried two things, alternating with that commit:

| Guess | Result | Kept |
|---|---|---|
| The credentials hold the replicas back, so fork before importing asyncio and TLS, and make them meanwhile | The ledger had its leader at 314 to 335 ms, against 327 to 368. The exit came at 597 to 618: no gain | Yes, for a side effect: a command that joins a running cluster by `--data` loads less, and takes 114 to 138 ms against 153 to 180 |
| Roles die one generation after another, so kill their process groups | Stopping took 24 to 33 ms, against 23 to 26 | No |

The first guess was wrong because the replicas are one of three chains, and the other two are as long. Python, click, asyncio and numpy
must load in turn in a worker, and the same with aiohttp in a coordinator. Forking earlier moves the cut in a chain and leaves its length alone.
Only a process that is already warm avoids that, which is what `up` is for.

[A third look](import-chains.md) shortened the chains themselves, and forks the supervisor before the command line loads.

## Not done

Workers could be given the question when they are forked, and search while they connect. That would save perhaps 80 ms, at the price of
a second path by which work starts, outside the ledger and its leases.

## Threads and forks in a worker

Search runs on a thread in slices of 20 ms, so the loop always answers. Proofs and audits run in a forked child, because the solver holds
Python's lock and only a process can be dropped at once. The two do not mix freely: Python 3.11's `cached_property` has a lock for each
class, and a fork while the search thread held one would leave the child waiting for ever. A worker therefore forks only between slices.
