# Keeping a live run's processes, and why a run is not three times cheaper

## The problem

Every answer waits for a live run. Runs were 60% of a burst, and with a quicker search they become the largest part of a fleet. The aim was a third of their CPU time.
**It was missed: a run is 1.2 to 1.6 times cheaper on kept processes, and 1.1 to 1.2 times on new ones.**

All figures here are from a machine with two to four busy processes a core, whose speed varied by a third. So each pair of variants ran at the same time on one core, 4 to 10 runs each.
Most such pairs resolve about 3%, and a few were disturbed by more. Compare figures only within a row. On one core a run's wall time is within about a tenth of its CPU time.

## Where the time went

| CPU milliseconds, before | `byzantine:2`, n=16 | A mesh of 12, with a liar and a lost site |
|---|---|---|
| Starting and connecting | 600 | 430 |
| The drills and the calm | 140 | 260 |
| The storm | 200 | 260 |
| The change | 580 | |
| The repair | 450 | |
| The process that conducts the run | 100 | 100 |

By `perf`, 69% was the interpreter, 15% the kernel and 7% cryptography.

## The roofline

| What the promises need | Unit | `byzantine:2`, n=16 | 14 nodes, of which a site is killed |
|---|---|---|---|
| A new process for each node that is killed | 17 ms | 1 | 3 |
| Handshakes: two each of a key, an exchange, a signature and its check | 0.55 ms | 141 | 50 |
| Frames: two system calls, and sealing | 13 µs | 3,800 | 900 |
| Orders to nodes | 20 µs | 620 | 320 |
| Other signatures, their checks, and syncs | 40 to 130 µs | 300 | 100 |
| **Floor** | | **0.19 s** | **0.11 s** |
| Measured now | | 1.3 to 1.9 s | 0.6 s |

What lies between is the controller's own Python: 2.4 million calls in the first run, and 0.8 million in a run like the second. No function has 3% to itself.
With all nodes as tasks of one warm process, which the promises rule out, a run still costs 55 to 77% of what it does on kept processes.

## What was kept

| Change | Gain by itself |
|---|---|
| A node's process serves run after run, with a new controller, keys, port and folder each time | 13 to 17% without a network, and 17 to 30% on one |
| Workers pass runs to lasting runners, and neither fork nor load `live` | Not measured. It is the fork of a worker and a cold conductor for each run, and 150 ms of imports for each worker |
| Without liars or cuts, links on which no rule sends stay unconnected. That is a third of them | 17 to 19% there, together with the next two rows |
| Each distinct plan is priced once, and not twice for each origin. A node's plans share their drills' draws | 35 ms of a mesh's 900, for the pricing |
| The first streams are not listed again, a new link is not timed, and no row is recounted while no status flows | 4 to 6% without a network |
| In the controller, a listing recounts only rows with open instances, and streams and headers are hashed once | 4% without a network, and 1% on one |
| The drills tally each message as it arrives | The players' share of a run with liars fell from 12% to 9% |

| CPU seconds, the fifth row and later on kept processes | Before | After |
|---|---|---|
| `byzantine:2`, n=16, on new processes | 2.14 | 1.98 |
| `crash:3`, n=16, on new processes | 2.28 | 2.15 |
| `mesh-12-outage`, on new processes | 1.18 | 1.05 |
| `ring-15`, on new processes | 1.71 | 1.45 |
| `byzantine:2`, n=16 | 2.46 | 1.90 |
| `crash:3`, n=16 | 2.13 | 1.72 |
| `byzantine:2`, n=7 | 0.73 | 0.55 |
| A drawn network of 14, `outage:1@site` | 0.96 | 0.60 |
| A drawn network of 16, `crash:3` | 1.18 | 0.84 |
| `pair-8` | 0.39 | 0.25 |
| `mesh-12-outage` | 0.87 | 0.71 |
| `ring-15` | 1.11 | 0.84 |

Keeping processes was [dropped once](../requests/burst-roofline.md), at 12%, because a burst can reuse few. A fleet reuses nearly all. Each holds about 13 MB for two minutes.
A machine's first runs, and so most of a burst on an idle cluster, still start new ones.

## What was not

| Option | Gain | Why not |
|---|---|---|
| No change and no repair in a cluster's runs, as on networks | 53%, which with the rest would be nearly three times | They test only the controller, but `confirmed` promises them |
| The repair during the change (`live_repair_in_change.patch`) | 6 to 11% | A lone liar could not both straddle the epochs and be replaced, and no node would start again in a quiet group |
| In a network's storm, one origin for each distinct plan (`live_storm_without_twins.patch`) | 5 to 15% | Most plans would never run under a fault |
| No plain broadcast from the storm's two origins that send special ones | About 3%, by the count of instances | A planted bug that swaps two alarms was caught in 12 runs of 16, against 15 |
| Frames wait in the kernel between rounds, so that none wakes a node (`live_paused_reading.patch`) | 4 to 10% dearer | Rounds became less strict, probably with more statuses in each |
| No turn of the machine until a node is connected | None | |
| A node's heap on huge pages | 3 to 4% | Twice the private memory |
| Debian's optimised Python | 5 to 7% | It is the user's choice |
| Keeping connections too | At most 15%, by the profile | Not built. A channel would have to change its group and both its keys, which no controller does |
| Fewer drills | Not tried | 8,000 are promised, and their number of frames does not depend on it |

The patches are in `benchmarks/alternatives`.

## What it catches

| | Before | After |
|---|---|---|
| `wrong --blind --each 10` | 110 of 110 | 110 |
| `unseen --blind --runs 300 --seed 81` | 298 of 300 | 298 |
| `traces --runs 100` | 100 of 100 | 100 |
| `benchmarks.live_plans 80`: wrong plans caught, and right ones confirmed | 115 of 115, 205 of 205 | 115, 205 |
| The same wrong plans with the drills' judge taken out | 82 | 89 |
| The tests' 16 planted bugs of the runtime and of signatures, 8 seeds in one or two groups | 208 of 208 | 208 |
| Planted: votes are not repeated on a new connection | 18 of 32 | 17 |
| The same on two networks | 6 of 48 | 14 |
| Planted, on two networks: two alarms are swapped | 46 of 48 | 48 |

The drills' results are the same bit for bit, on a third of the known answers. Two hosts made 1,119 runs of 17 right protocols and plans on kept processes. All were confirmed, and at the end no process held over 43 MB or 21 files.

## What went wrong

- I expected kept processes to give 40%, going by the 2,500 page faults and the first execution of each function. A new process costs only 17 ms more than a kept one.
- A saving of 12% under `cProfile` gave 4%. An optimised interpreter gave little too, so much of the time is probably the cache misses of 16 interpreters that take turns.
- A test run accused a right protocol, by an older race. A vote may name its batch by digest, and the run gave it the header only if the node was already reordering when it arrived.
  One that came just before that order was shuffled ahead of the header, and dropped. Votes now get their headers when they are shuffled.
- I tried to shorten `run.py` and to share the audit's and the drills' judging. Both came out no shorter, and were dropped.
