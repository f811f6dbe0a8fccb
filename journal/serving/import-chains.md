# Shortening the import chains

## The problem

At 0.2.0, `search --first` on an empty folder took about 0.5 s, and the search about 0.03 s of it. An answer from the ledger took over 100 ms by
command line, and 5 ms by API. The aim was half of the first, and a p99 well under 100 ms for the second. **Neither was reached.**

[The last look](start-up.md) found that moving a fork does not shorten a chain. So this time I listed every module on the longest one, a
worker's. It was 229 ms at best, in 435 modules, and none took more than 6 ms. By kind: reading bytecode 54, shared libraries 23, creating
29 dataclasses 23, finding files 19, regular expressions 8, named tuples 7. A start also takes 42,000 page faults, at 2.5 to 4 µs each on this
virtual machine.

## The result

Three alternating runs of each commit on an otherwise idle 32-core virtual machine, whose host was shared. The cold commands are
`benchmarks/interfaces/waits.py cold --seed 9203`, 20 a run on 32 cores and 10 on fewer, and every answer was proved again. The hits are
`benchmarks/interfaces/start_up.py --hits 30`, through `scripts/rbfoundry`. The search and the scheduler also changed between these commits.

| Milliseconds | 0.2.0, median | Worst | `cc95584`, median | Worst |
|---|---|---|---|---|
| Empty folder, 32 cores | 461, 463, 464 | 628, 531, 530 | 394, 351, 384 | 445, 453, 420 |
| 4 cores | 426, 468, 532 | 471, 571, 571 | 406, 416, 392 | 499, 468, 462 |
| 2 cores | 565, 568, 668 | 671, 609, 773 | 460, 528, 499 | 521, 594, 608 |
| A hit by `--cluster` | 151, 136, 133 | 210, 182, 166 | 121, 96, 97 | 156, 130, 122 |
| A hit by `--data` | 174, 164, 159 | 225, 209, 198 | 120, 98, 108 | 161, 125, 140 |

That is about a sixth off the cold command and 30% off a hit. On 4 and 2 cores the worst times overlap. Commit `fea8109`, which still trimmed
numpy's import (below), had medians of 331 to 349 ms and worsts of 381 to 417 on 32 cores, against 437 to 495 and 475 to 615. The trimming does not
explain all of that difference, and I did not separate it from the noise and from later commits.

## What was kept

Gains are best times on a busy machine, where medians are about 1.4 times as long.
They do not add up, since they are on different chains.

| Change | Gain | For |
|---|---|---|
| [llhttp in place of aiohttp](http-server.md) | 65 ms of processor time | Small machines |
| `search` forks the supervisor before it loads click, and sends it the plan later | 30 ms: medians of 470 against 499, in 40 alternating runs on 3 cores | Every chain |
| The search no longer calls `np.unique`, which imported `numpy.ma` in the first slice | Not timed alone | Workers |
| msgspec's structs for dataclasses, outside the trusted core. One takes 0.03 ms to create, against 0.7 | About 12 ms | Workers |
| Jobs and the shards' director load on first use, unless the cluster is a lasting one | 7 ms | Workers |
| The supervisor formats the ledger while the roles load | The 10 ms that it takes | Replicas |
| A parent loads the certificates and studies the message types once for its roles | About 10 ms of processor time a replica, by a profile | Small machines |
| On an empty folder, the standby and the learner start half a second late | Two processes fewer; not timed alone | Small machines |
| `scripts/setup` tests its stamp with one program, under `sh` | 17 ms became 5 | Every command from a checkout |
| `os._exit`, as the last exit handler and after flushing | About 8 ms | Every command |

The early fork is a guess from the command's words, and the real parser still decides everything. It pays because the command's own modules,
about 25 ms, leave the chain. A supervisor that gets no plan has touched no file, and the command kills it and waits. A first version also forked when the
folder's cluster was running. A ledger hit by `--data` then took 9 to 30 ms longer than by `--cluster`, so the guess now tests the folder's lock.

## What was not

| Idea | Measured | Why not |
|---|---|---|
| All bytecode in one file, with no finding or opening (`benchmarks/alternatives/start_imports.py`) | Medians of two trials. A worker: 193 against 193 ms, and 221 against 238. A command: 88 against 84, and 82 against 82 | I had expected 15%. A cache that can go stale, for 0 to 7% |
| numpy without its help texts and its algebra (`benchmarks/alternatives/start_numpy.py`) | A worker: best 143 against 158 ms, and 168 against 190 | It stands in for private modules of a library whose version is not pinned |
| A warm process in a lasting cluster runs the command (`benchmarks/alternatives/start_warm.py`) | A ledger hit: median 36 against 102 ms, worst 95 against 169, in 100 runs on a busy machine | See below |
| Debian's Python 3.11.2 in place of a 3.11.7 built without optimisation | The cold command: medians of 348 against 399 ms | Which Python to use is the user's choice, and `asyncio.timeout` differs between the two |
| A lighter parser than click | What click alone needs is 11 ms. msgspec, asyncio and numpy need the rest of its 30 | 35 commands and their help, for 3% |
| Leaving the authority's certificate out of each handshake | 1.4 to 1.6 ms a handshake against 2.2 to 2.4, and a start makes about 30 | Python cannot ask OpenSSL for that. Pinning each role's certificate would, but changes the credentials' files |
| Killing each parent's process group, once more | 413 against 399 ms | No gain, as before. The time is the kernel freeing pages |
| 5 or 14 workers at once, for 8 | 381, 393 and 396 ms | Within the noise |
| Not waiting for the killed roles to be gone | At most 17 to 25 ms | A command that has returned should have left no process |

The warm process is the only design here that meets the target for a ledger hit. But it helps only the user who ran `up`, on that machine, and not an
engineer who calls from elsewhere. The command would also run under the cluster's limits, namespaces and version instead of its caller's, and
signals and job control would have to be forwarded. A program that needs a quick answer should use the API.

Two of my measurements were wrong at first. `subprocess.run` with a timeout polls, in steps of up to 50 ms. And "4 at once" seemed 86 ms worse,
because the same limit held back the fifth replica.

## What is left

Both remaining chains end at about the same moment, so shortening one gains nothing alone. A worker needs Python, msgspec, asyncio with TLS, numpy and the
checkers in turn. The ledger needs about 65 ms after its replicas start: 20 to create five RocksDB folders, about 25 for 20 TLS connections, and the election.
Halving the wait would take a searcher in a process of its own, so that numpy and asyncio load side by side, and a ledger that connects while it opens its table.

The default `search` takes 11.5 s: 0.3 to start, its 10 s of search, and then the winner's live run. `check` on a small file and `--help` are the same flat list of imports.

## A fourth look

The aims were the same, and **neither was reached**. One change was kept. `scripts/rbfoundry` started a shell and `cksum` to test its install, and now the
command's own Python compares the files with the stamp: 4 ms of every command, in 150 alternating pairs. Comparing the files' times in the shell would be as quick, but misses an
upgrade from an archive with fixed times.

Three alternating runs on an otherwise idle 32-core virtual machine, whose host was shared. The cold commands are `benchmarks/interfaces/waits.py cold --seed 5527`, 20 a run
on 32 cores and 10 on fewer, and every answer was proved again. The hits are `benchmarks/interfaces/start_up.py --hits 100`. The search and the scheduler also changed
between these commits, and every pair of ranges but one overlaps.

| Milliseconds | `214837d`, median | p99 | `0719987`, median | p99 |
|---|---|---|---|---|
| Empty folder, 32 cores | 373, 416, 372 | 444, 447, 460 | 372, 401, 380 | 438, 463, 446 |
| 4 cores | 417, 455, 401 | 493, 491, 472 | 375, 418, 410 | 414, 444, 456 |
| 2 cores | 477, 547, 438 | 534, 622, 586 | 431, 459, 452 | 511, 575, 565 |
| A hit by `--cluster` | 105, 114, 118 | 150, 139, 136 | 115, 92, 104 | 144, 132, 126 |
| A hit by `--data` | 113, 137, 128 | 151, 154, 151 | 132, 119, 97 | 157, 144, 133 |

The host decides more than the code does. On another such machine, the same day, `214837d` took 65 ms for a hit (worst of 5: 70) and 276 ms from an empty folder, on 4 cores.

There, a hit of 62 ms was 11 for Python, 22 for click with what it imports, and 12 for msgspec, `socket` and `pathlib`. Our own modules, the call and the
printing shared the last 16. A cold start used 770 ms of processor time in 14 processes, a third of it in the kernel. In a profile of a replica, only opening
RocksDB and the TLS handshakes took over 6 ms.

| Idea | Measured | Why not |
|---|---|---|
| Debian's optimised Python 3.11.2, for pyenv's 3.11.7 | Three alternating runs. A hit: medians of 70 to 82 ms against 86 to 104, p99 94 to 118 against 124 to 152. Cold: 320 to 327 against 382 to 404 | The largest gain by far, and the tests of the cluster and the commands pass on it. But `scripts/setup` would overrule the user's `PATH` for an older release, on which no fault test has run. The manual says how to choose it |
| The command sends its words to the coordinator, which parses them with the same click command and renders the hit | Not built. By the import times, about 40% off | It is the warm process again, over HTTP: a second way to submit, in the cluster's version, with a parser open to every token |
| The coordinator renders only the explanations | Their imports are 4 ms | A wider API, and work on the scheduler's loop |
| Loading the explanations on a thread, during the call | 61.7 against 63.2 ms, medians of 100 | Within the noise |
| No `site`; no `.pth` file of setuptools | 55.0 against 56.7 ms; 63.6 against 63.2 | The editable install is a plain path already, and without `site` there is no virtual environment |
| Huge pages for the heap, with and without Python's own allocator | A hit: 55 to 56 ms against 57. Cold: 308 to 320 against 311 | Most faults of a start are copies after a fork |
| Copying a worker's shared pages in one call | 19 ms, for a search that was no quicker | Being new costs a worker only about 10 ms |
| Forking the supervisor before anything is loaded | 393, 398, 386 ms against 387, 398, 402 | In isolation, each fork adds 8 ms to a chain. It did not show |
| One signal from the command for the whole cluster | 381, 410, 391 ms against the same | No gain, for the third time |
| 16 workers at once, for 8 | 401, 418, 406 ms against the same | Worse |

The last three are `benchmarks/alternatives/start_cold.py 25`, on 32 cores. The ledger has its leader 5 to 13 ms before the first worker starts, so a searcher in a process of its
own would gain nothing unless it also searched without a lease.
