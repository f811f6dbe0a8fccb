# What a live run costs

## The problem

A run took 1.1 to 1.4 s and 3 to 4.4 CPU seconds at n=16. Once search and proof took 0.1 s, it was nine tenths of a
first-time request, and most of a burst's CPU time. The new run must also include a fork, a flood and a change of
epoch, each of which adds work.

## The roofline

Measured alone on the same machine: a fork and exit of the loaded interpreter takes 5 ms of CPU, a page copied on write
4 µs, a loopback connection 70 µs, a frame's two system calls 10 µs, and a sync 0.13 ms.

| At n=16 | Count | Floor |
|---|---|---|
| Processes, with restarts | 18 to 20 | 0.10 s |
| Pages touched | 2,200 a node | 0.16 s |
| Connections | 160 to 200 | 0.01 s |
| Frames, handshakes included | 3,000 to 3,800 | 0.04 s |
| Syncs | under 100 | 0.01 s |

So the kernel's floor is about 0.3 CPU s. The rest is the controller's own Python, some 700,000 calls in a flat
profile, which is what the run is there to exercise. The only levers are fewer frames and no waiting. One round in
which all 16 nodes report to each other is 240 frames, and costs about a twentieth of the run.

## What changed

| Change | Gain |
|---|---|
| [Drills side by side](live-drills-side-by-side.md) | About 0.7 CPU s |
| About 25 broadcasts in place of 100. On 400 near misses, the drills found 395 of the 396 that were caught, so the acts are there for the runtime, and need each kind of event only once | Not measured alone |
| Each node's clock stands still, and jumps when all is quiet | No run waits for a timer. The runtime's own are 0.1 s for a report and 2 s to seal an epoch or to recover |
| The end of an act is found by counting frames at both ends of each connection. A node answers once it has the frames that it is owed, and only nodes whose counts disagree are asked again | No polling interval, where there was 15 ms and a 25 ms acknowledgement |
| The forker does not answer, so forks and kills follow each other without a round trip | About 30 ms at the start, and 30 at the end |

The next four can be switched back with `python -m benchmarks.alternatives.live_runs`:

| Medians of 7 runs at n=16, on a busy machine | `crash:3` | `byzantine:2` |
|---|---|---|
| **Chosen** | 0.41 s, 1.57 CPU s | 0.30 s, 1.42 CPU s |
| The forker is a new interpreter, as in 0.3.0. It still is for a caller with threads | 0.71, 1.72 | 0.59, 1.71 |
| Every node has a SQLite folder, not only those that read it again | 0.48, 1.76 | 0.42, 1.90 |
| All nodes change epoch after they have connected, not only the last two | 0.39, 1.57 | 0.32, 1.58 |
| The clocks run until no node has anything left to report | 0.40, 1.60 | 0.32, 1.53 |

We expected a tenth from each of the last two, going by the count of frames. They give between nothing and that.

Stopping the clocks early is safe because it can only confirm what is complete. If the audit finds anything, the clocks
run until every timeout has passed, and the logs are audited again.

## What was tried and dropped

- Holding each flush for 1 or 3 ms, to put more in a frame, saved no CPU time and added wall time. It doubles the wakeups.
- Keeping the nodes on 4 or 8 cores for warmer caches, and `SCHED_BATCH`, gained nothing beyond the noise.
- A pool of idle node processes in each worker would save the forks, a fifth of the cost. It would also keep 512
  processes alive on 32 workers, and no run would start from nothing. Not built.

The result is in [figures.md](../../docs/figures.md): a quarter of a second and 1.2 CPU seconds, four times the kernel's floor.

## On a busy machine

With the cores shared, the same run took 1.6 to 2.1 CPU seconds. A quarter of that passes before the first frame: each node takes about 1,900
page faults, nearly all because Python writes a reference count on a page that it shares with its parent. The rest is still flat. These were tried
in turn with the unchanged code, 10 to 14 runs each at n=16, under a load of two to three processes a core:

| Change | CPU time | Outcome |
|---|---|---|
| `SCHED_BATCH`, so that a frame does not make its receiver preempt its sender | -4 to -5% | Kept. The earlier trial was on a quiet machine, where it does nothing |
| A link's window starts wide, which saves some 350 frames that hold only a pong | -5% more | Kept |
| All nodes on four cores; on one | -1% more; -14% more, at twice the wall time | Dropped |
| Yielding before each flush; holding it for 4 ms | 0; +7% | Dropped |
| Copying the heap in one call after the fork, as small or as huge pages | +15%; +11% | Dropped |
| Filling the allocator's holes before the fork | 0 | Dropped |

Meanwhile the controller's port went behind the connection gate, and its disk code changed, which took most of that gain back. Side by side on a quiet
32-core machine, three times each, a single run cost the same before and after (1.11 to 1.30 CPU s, and 1.14 to 1.26). With 32 at once it went from 1.53 to 1.93 down to 1.48 to
1.64, so the target of 1.5 is still just missed there. Blind runs caught the same 496 of 500 fresh near misses before and after.

In a burst of 200 requests, about 45 runs took half of the cluster's CPU time. A worker is a larger parent than the benchmark, with 70 MB and 485
mappings, and that adds about 0.25 CPU seconds to a run.

| Option | Gain | Outcome |
|---|---|---|
| **One small template process on each machine, which forks a forker for each run** | From a parent of a worker's size, medians of 16 alternating runs: 0.56 s and 2.29 CPU s became 0.43 s and 2.05 | Chosen, for clusters that last. A run that cannot reach it forks its own, and one under way outlives it, so its loss costs only speed |
| A new interpreter for each run | None: the imports cost what the forks save | Not built |
| Running a small group in the parent first, so that nodes inherit specialised bytecode | 6% of the CPU time, for 0.16 s once | Dropped. It needs a second way to run nodes |
| Reusing node processes from run to run | Perhaps a third, by the profile, but only if runs take turns | Not built. A run would no longer start from nothing |

## A node's whole life

The controller's gate and disk code were blamed for the lost gain, so a node was profiled from fork to exit, at n=16 on a busy machine.

| Part | Cost |
|---|---|
| The fork | 4% of the run |
| From the fork to a running controller | 10 ms of a node's 70 or so, and 1,400 of its 2,200 page faults |
| The first connections | 12 ms |
| The drills and the calm act | 14 ms |
| The storm, up to the first jump of the clock | 21 ms |
| Page faults in the kernel, across all these | 15% of the run |
| The gate's own code; creating and opening SQLite | About 2 to 4%; 2% of the nodes' time |
| Garbage collection, TLS | None. The first is off, and links have a handshake of their own, whose keys take 2% |

So the gate and the disk cannot account for 9% by themselves. Part of that gain was probably noise: **on a busy machine, alternating runs do not resolve 5%**.
A setting that did nothing at all (`UV_USE_IO_URING=0`, which this libuv ignores) showed -7% over 12 pairs, and one change gave between -4.5 and +1.6%
in batches of 18 to 48. Running the variants *at the same time on the same four cores* is better: two copies of the same code differed by 1.4%.

| 24 runs each, at the same time | `run_live` | From the template |
|---|---|---|
| Before | 1.62 and 1.64 CPU s | 1.40 |
| Links' windows stay wide after a jump of the clock (6% fewer frames), a node's wait is tested without waking its task, and two patterns are compiled before the fork | **1.56** | |
| Also, the template first takes itself through a small run | | **1.26** |
| Both, and three forkers side by side | 1.62 | 1.32, or 1.36 without the small run |

The columns were measured at different times, and cannot be compared with each other.

- The small run was dropped above, when each worker would have paid for it. The template pays 0.26 CPU s, once for each machine.
- Three forkers cut the wall time of a lone run by 0 to 11%, since sixteen forks in a row take a quarter of it or more. They cost 4% more CPU time,
  which is what a burst waits for. They were built and taken out again.
- With 64 slots in place of 32, the flood causes no round of reports, which saves 6% more of the frames. But then no slot closes in the middle of the storm,
  so it tests less. Not done.

Blind runs catch the same 496 of 500 near misses as before.

## With hash chains, and on networks

The new controller costs about what the old one did. On a busy machine, a run at n=16 took 1.4 to 1.9 CPU s, against 1.3 to 1.9 in 0.5.0. By `perf`, over 20 runs:

| Part | Share |
|---|---|
| The interpreter: 1.5 million calls for 3,500 frames and 1,850 turns | 56% |
| The kernel: page faults 11%, writes 6%, forks 3%, syncs 0.4% | 29% |
| Cryptography, mostly for handshakes | 7% |

With the same processes, frames and handshakes, the floor is therefore a little over a third of the cost, or about 0.45 CPU s on a quiet machine. The rest is flat: in a profile of
the nodes, no function has 3% to itself. We had expected idle waits too, but in 15 runs only two waits for frames came near their limit of 50 ms, and both had their frames.

| Option | Gain | Outcome |
|---|---|---|
| **The template also in a command's own cluster**, such as a fleet's | 1.71 CPU s became 1.50, over 18 runs each at the same time on four cores: two protocols at n=16, and plans on a ring of 15 | Chosen. It loads half a second after the workers, so a quick answer does not pay for it. Its small run moved into the cluster's folder, since such a cluster may well be stopped in the middle of it |
| Not looking for alarms while the nodes connect | At most 4%, by the profile | Not built. The nodes would run less of the controller |
| Counting a plan's messages once, and not again for its price | About 2%, by the profile | Not built |

A run on a cluster that lasts costs what it did. Blind runs caught 197 of 200 fresh near misses, both before and after.

## What went wrong

- Two planted bugs were not caught at first. The liars attacked in the same breath as the change of epoch, which replaces
  connections, and a liar does not send its lies again. The lies now land before the last nodes move.
- Whether neighbours got a fork's two sides in opposite orders was left to timing, so the planted bug "one id for both
  payloads" was once confirmed. Each node now puts off its deliver step for one side, by the parity of its place.
- After a restart, polls waited for frame counts that belonged to the old connection, and timed out after 50 ms. That
  showed only in a timeline of every request, not in a profile.
- The audit accused a right protocol once in 360 runs. A crashed origin had delivered its own value, lost its disk, and
  used the slot again. The audit took the first value for the true one. It now asks the correct nodes first.
- On 16 machines with power losses, 3 of 17 runs hung, and 4 of 15 were unfinished in a second trial of the same code. A machine
  lost during the drills made the run move the clocks early, and the old epoch was sealed before its last two nodes had
  moved. And logs are no longer synced, so one could be lost while its node still counted as alive. A test now cuts the
  power at each stage.
- The run found a real fault in the new runtime, twice in its first 200 runs. An origin with an old disk put a greeting in a slot
  whose votes had all been lost, so its earlier life's next broadcast looked new, and its program got that twice.
