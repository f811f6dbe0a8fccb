# A plain start, and one way to fork

This undoes part of [start-up.md](start-up.md) and [import-chains.md](import-chains.md). The alternatives that they name are in git.

## The problem

To start 0.1 s sooner, 0.3.0 guessed from `argv` whether a cluster would be needed, forked a supervisor before parsing its options, and later sent it its plan and
its sockets over a socket pair. It compiled message types and TLS contexts ahead, started two roles late, and left by `os._exit`. Four places called `os.fork`,
each with its own idea of signals, files and orphans. A cold command may now take 0.25 s longer, so each trick had to earn its place.

## What was measured

I took everything out but the three parents that import the roles side by side, moved the imports to the top, and put back what showed. These are medians of 9 alternating runs on a shared
machine, in milliseconds above 0.3.0. The changes in a row were measured together, and the single costs come from `-X importtime`.

| | `--help` | An answer from the ledger | An empty folder, 2 workers |
|---|---|---|---|
| All taken out, with aiohttp and urllib3 | +490 | +159 | +372 |
| With summaries in `cli/main.py`, `cryptography` (48 ms) loaded only to make certificates, and `gc.freeze` at exit | -34 | +96 | +177 |

I thought that was enough. On a quiet machine with 32 workers, it was not (`benchmarks.interfaces.start_up`, three alternating runs of 8 samples, median and range):

| | The request is saved | The command exits |
|---|---|---|
| 0.3.0, in the first comparison | 263 | 383 (375 to 402) |
| The second row above | 483 | 675 (631 to 716) |
| 0.3.0, in the second comparison | 260 | 383 (345 to 403) |
| With urllib3 (45 ms) loaded after the fork, and the system's authorities (40 ms) not read for aiohttp | 423 | 652 (610 to 699) |

Starting now costs 163 ms more. The whole command takes 269 ms more, which misses the allowance by about 20 ms. The rest comes after the request is saved. The search, the
checkers and the scheduler were replaced between these runs, and I did not separate their shares. The coordinators' parent is now the last to be ready, since aiohttp takes most of its 200 ms.

The in-function imports that remain in `launch/` keep those three parents apart. I did not measure one parent that imports everything.

## Forking

`system/processes.py` has `fork`, and `spawn` for a caller with threads, which starts an interpreter that can fork safely. `fork` first closed the files that a child was not to keep.
That broke a fork inside a fork now and then: libuv closes a pipe by its number after each fork, and the number had been reused for a socket. The numbers now stay taken, by `/dev/null`.

## The lowest versions

With every dependency at its declared minimum, the storage tests failed with rocksdict 0.3.24 and 0.3.25, and xlsxwriter below 3.3.5 wrote a name such as `<r>&</r>` as markup.
Both minimums were raised. With those, the tests of storage, HTTP, the transport, the fleet, the re-checker, export, controllers and the command line's contract passed, apart from four that failed on the newest versions too.

## Imports that crept in

With networks and the learner, `search --first` from an empty folder was up to 65 ms slower than in 0.5.0. The imports of every process of one command, timed on a busy machine, showed
these. The three parents end their chains together, so all had to be shortened, and the gains do not add up.

| Import | Cost | Now |
|---|---|---|
| psutil in the command, before the fork, to list one process's files | 14 ms | The command reads `/proc`. Only workers load psutil |
| The re-checker and its SAT solver in replicas and coordinators, for one annotation | 17 to 19 ms | Not loaded |
| `importlib.metadata` in coordinators, for one error message | 19 ms, some of which aiohttp needs too | Loaded for that message |
| The search for plans in workers | 10 to 15 ms | Loaded at its first use, unless the cluster lasts |
| `numpy.random` in workers, for one annotation | 7 ms | Loaded at its first use |
| `_strptime` in each of 40 roles, for a certificate's dates | 5 ms of CPU time each | Loaded once in each parent |

A test now keeps the largest out. These are medians in milliseconds, from three runs on 32 idle cores in which the three versions took turns, five times for each request and three for the last.

| Request | 0.5.0 | Before | After |
|---|---|---|---|
| `--first`, n=7, `byzantine:2` | 556, 558, 532 | 556, 535, 537 | 536, 503, 489 |
| `--first`, n=16, `crash:3` | 548, 479, 515 | 544, 513, 549 | 519, 490, 504 |
| `--first`, n=12, `byzantine:1` | 471, 479, 505 | 535, 515, 547 | 504, 473, 484 |
| With the live run, n=7, `crash:3` | 907, 821, 894 | 924, 923, 911 | 909, 818, 858 |

So the target of half a second with `--first` was met in four medians of nine, and the slowest command took 615 ms. What remains is Python, click and asyncio, and then aiohttp or numpy.

A network request that the ledger could answer cost the command 0.47 CPU s on a ring of 15. Most of that went on the theorems, which it applied to avoid starting a cluster for an
impossible request. With `--cluster` there is none to start, so it now leaves them to the cluster, and takes 0.18 CPU s.
