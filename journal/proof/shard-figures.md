# Sharded checks, as measured on release 0.3.0

These figures were in the manual. The kernel has changed since: it makes the same states for Bracha, about a quarter more
slowly (`checker-one-role-a-node.md`). The runs were not repeated.

Unless another stage is named, they are for `testbed/data/protocols/bracha.rbp` under `byzantine:2` with `--reduce order`. So
the `decisions`, `placements` and `order` reductions were on, and `symmetry`, `bounds` and `full` were off.

## 200 machines

Each worker had its own one-core virtual machine with 4 GiB, on shared hosts, and the replicas and coordinators had one more.
Traffic went through tunnels that used the workers' cores. Times are the client's, with the re-check and the save.

```
rbfoundry worker ... --count 1 --shard-memory 3200
rbfoundry check bracha.rbp --n 19 --fault byzantine:2 --reduce order --shards 200 --cluster HOST:7400 --json
```

| Run | Verdict | States | Time | Over the faster calm run (target: 2) |
|---|---|---|---|---|
| Calm, on workers just started | verified | 5,094,179,139 | 20.7 s | |
| Calm, straight after | verified | the same count and checksum | 14.6 s | |
| 20 killed at about 60% of the states | verified | the same | 18.7 s | 1.28 |
| 20 paused at about 55%, for 30 s | verified | the same | 18.6 s | 1.27 |
| 20 killed at about 95% | verified | the same | 24.3 s | 1.66 |
| Echo quorum lowered from 11 to 10 | failed, with a 110-step trace that replays | 987,835 | 1.8 s | |
| Calm, at n=20 | verified | 11,018,493,507 | 28.7 s | |

**Parallel efficiency was 62% and 88%**, against a target of 50%. Twenty of the machines, each alone for the first 5 s of the same
check, made 1.5 to 2.5 million states a second, and 1.99 on average. Their worker processes peaked at 9.7 bytes a state at n=19,
and 7.2 at n=20.

## One machine

`python -m benchmarks.shard.processes --shards 32 --n 17 --one-core-seconds 5 kill:0.5 pause:0.5 kill:0.9 kill:spread`, on a quiet
virtual machine with 32 AMD EPYC processors. The space has 787,375,386 states. Efficiency is against the unsharded check's
first 5 s, while its table is small.

| Figure | Three runs | Target |
|---|---|---|
| One core | 1.86, 2.04, 1.98 million states a second | |
| Calm | 24.5, 20.3, 21.4 s | |
| Parallel efficiency | **54, 59, 58%: a miss** | 60% |
| What 32 separate checks at once reach | 55, 59, 66% | |
| What 16 reach | 63, 82, 86% | |
| Peak memory a state, whole processes counted | 5.5 bytes, in one later run on a busy machine | 32 |

The shards are idle for 4 to 5% of the run, and the miss is the machine's: its 32 processors do the work of 18 to 21 that run
alone. They behave like hyperthreads of shared cores, though the guest is told that they are whole ones. A shard's time is 78%
successors and the visited set, 7% compression, 7% Python and 4% the operating system.

| Three shards, one run each | Time over calm (target: 2) |
|---|---|
| Killed half way; paused half way | 0.97; 0.92, against the slowest calm run |
| Killed one by one | 1.03 |
| Killed at 90% | 1.35 |

Thick borders do far worse. `--n 10 --reduce placements` has 93,129,997 states, each generated about ten times. One run took
9.9 s, which is **23%** efficiency. It peaks at about **70 bytes** a state, of which 21 are the state and its index, and the
rest is the processes and their buffers.

## Simulator

`python -m benchmarks.shard.simulation`: 20,000 of 20,000 seeds end with the verdict and tallies of a single process.
