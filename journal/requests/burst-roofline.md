# What a burst of 200 requests cannot do without

## The problem

`python benchmarks/mixes.py burst` asks for 50 threshold problems at once. On 32 idle cores its p99 was 4.3 to 6.0 s. The aims were 2.5 s, and no answer over 5% dearer than when it is asked alone.

## The roofline

| Part | Cost | Spread over |
|---|---|---|
| 55 live runs | About 70 CPU-seconds | 32 cores: 2.2 s |
| 150 to 220 proofs and as many resizings | 10 to 20 ms and 5 to 10 ms each, and 20 ms more for a fork | 32 cores: 0.4 s |
| The ledger's leader | 2.9 to 4.0 CPU-seconds | One core |
| The coordinator | 2.5 to 3.4 | One core |
| The benchmark's 200 client threads | 2.8 | One core. The last request is saved after about 1 s |

Part of the last three rows is polling, which shrinks with the wait. The hard problems are searched for 2 s, and about half of the live runs can only start after that.
Alone, each of them gets up to 110 CPU-seconds, and in the burst a few. `burst-prices` gave 44 messages against 38 alone, 82 against 76 and 38 against 36.
Even without any search, the live runs fill the 2.5 s, so the two aims cannot both be met on 32 cores.

## What was tried

Three seeds, with the variants in turn on one idle machine. The second column adds up the messages of all answers with two liars.

| Variant | p99, s | Messages | Outcome |
|---|---|---|---|
| Before | 6.0, 5.6, 5.4 | 1030, 1064, 711 | |
| Short texts are resized and proved on the worker's thread, with no fork | 4.8, 4.7, 4.9 | 999, 1038, 714 | Kept. Later runs gave 4.1 to 5.3 s, so the gain is no larger than the spread between days |
| That, and live nodes at a lower priority | 4.8, 5.2, 6.1 | 1022, 1068, 724 | Dropped |
| That, and each run's nodes on two cores | 4.9, 5.9, 5.3 | 979, 1030, 723 | Dropped |
| That, and a search of 1 s | 4.5, 5.5, 4.4 | 1020, 1140, 724 | Dropped. It is dearer, and hardly quicker |

A proof still takes 150 to 190 ms in a burst. About two thirds of that is its write, which queues on the leader behind the others.

## Cheaper live runs

A run at n=12 takes 1.2 CPU-seconds, but only 0.45 with all its nodes as tasks of one warm process. That could not kill or pause a node, so it would test less. It did suggest that most of the cost
was the 33,000 page faults of new processes, and that nodes which serve run after run would save a third.

They saved 12%: 1.18 against 1.35 CPU-seconds, over 20 runs of each at the same time, of which 19 reused their nodes. Page faults fell to 8,300 and the kernel's time by half, but the time in Python did not fall.
A burst could reuse at most two thirds of its nodes, and would keep hundreds of idle processes, so this was dropped. [Fleets later made it worthwhile](../live/kept-processes.md).
