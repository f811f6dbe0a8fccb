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

## A second attempt, for a p99 of 3.5 s

**It was missed.** These are bursts of seed 1 on a calm machine of 32 cores. The first two rows were run in turn.

| Variant | p99, s | Outcome |
|---|---|---|
| Before, at 5670d6d5 | 5.39, 4.83, 5.17, 5.41, 4.62, 4.99 | |
| Clients poll less often while replies are late | 5.10, 5.17, 4.58, 4.68, 4.71, 4.61 | Kept. The leader gets 1,300 reads instead of 3,100, and the clients take 1.6 CPU-seconds instead of 2.7 |
| That, and a search of 1 s on a crowded cluster | 4.39, 4.94, 4.92 | Dropped |
| That, and the winner is run half a second early there too | 5.50, 4.95, 4.90 | Dropped. The open problems' answers were up to 6% dearer in sum |
| That, and the second coordinator is asked only after 0.9 s | 4.97, 4.91, 4.44 | Dropped. A frozen coordinator would cost that much more |

The machine computes for 123 to 139 CPU-seconds, which is 3.9 to 4.3 s of all its cores. So the burst is within 1.2 times of the limit for this much work.
The replicas and coordinators take about 11 of those seconds. The rest was not split on that machine. The searches reported 20 to 30, and would shrink to fit. The 55 live runs, at 0.55 to 1.9 each, are about half, and are [four or five times their own roofline](../live/kept-processes.md).

The slowest requests are a chain on that busy machine. The last request is saved after 1.1 s. A family's lead is searched for 2 s, its find is proved and resized to the other sizes, which may improve it in turn,
and then about 30 live runs start together and take 1.2 s. A proof takes 0.23 s there and a resizing 0.4 s, against 0.02 s on an idle machine.

### The worst answer is no worse than in 0.7.0

Three runs had suggested that it was. In nine bursts each, in turn on a contended machine, the worst answer was this far over the benchmark's record:

| | Percent | Median |
|---|---|--:|
| 0.7.0 | 10.0, 10.0, 11.1, 11.1, 11.8, 13.2, 14.5, 17.8, 21.1 | 11.8 |
| Now | 6.6, 7.9, 10.0, 11.1, 11.1, 13.2, 14.5, 17.5, 17.5 | 11.1 |

The searchers are level too. For `byzantine:2` and `crash:3` at n=9, 60 seeds of either release gave medians of 85, 83 and 81 messages after 0.5, 1 and 2 CPU-seconds, and a range of 78 to 94 after the first.
A burst gives that problem about 2.5 CPU-seconds, split among several workers, so its answer is one draw from a wide range.

### Tight budgets

Three runs of 18 requests had medians of 1.1 s, and worst waits of 2.7, 2.8 and 5.9 s, against an aim of 1.5 s. The waits over 2 s have two causes.

- **`byzantine:2` and `crash:3` from n=10 on are not tight.** The benchmark's record for them is 76 + 6(n − 9), but the search now reaches 71 at n=10 and 88 at n=13. The answer is then 11 to 19% below the drawn budget,
  and the rule gives such a request 1.6 to 2.4 s of search on purpose. The best of 48 searchers gains at most 2.2% after its first second, so halving that allowance would save about 0.8 s for about that price. It was left, and so was the benchmark, so that releases stay comparable.
- **A budget within a message or two of a hard record waits for the search itself.** `byzantine:2` at n=8 took 5.9 s to reach 41, with all 32 cores. No change to the scheduler shortens that.
