# The search over per-node protocols

## The problem

Version 0.3.0 searched protocols of at most six roles. Its best for two liars was 49 messages at n=7 and 91@3 at n=16, and a throwaway
prototype that gave each node its own rules had found 40 and 80@3. The prototype needed AVX-512, stopped at 16 nodes, and took about
10 CPU seconds to come within 7% of a record. A default request gets 1 to 3.

I kept its main ideas: threshold gates whose readers decide who is sent what, attacks replayed one to a bit, clause weighting, and a
search for attacks that branches on which signals fire. What follows is what I changed, and what I got wrong. Costs are the mean best of one
search after 1.5 s unless said otherwise. The machine for the small trials was overloaded, so differences of under 2% there mean nothing.

## Where a line ends is decided by its start

The first version reached 52 at n=9 for two liars (record 45) whatever I did. I ran 24 variants of the walk's constants, 300 runs each: heat
from 0.14 to 0.4, attack weights from 0.2 to 5, kicks from 3 to 20. The geometric mean over 15 requests stayed between 59.9 and 61.4.

Then I sorted 200 single lines of 1.2 s by their start.

| Start | Lines | Ended at |
|---|---|---|
| n=9, one signal a node | 95 | 52 in 91 of them |
| n=7, two signals a node, and two listeners added | 41 | 45 to 51, median 48; two were not repaired |
| n=8, two signals a node, and one listener | 22 | 46 to 52, median 48; two were not repaired |

At n=9 the role search finds the two-step protocol first, and that is a trap. In the smallest group no such protocol exists. So a scout
climbs there, starts are kept by kind, and a kind that keeps ending at one cost loses its turns.

The size of the core matters in the same way. I first drew a size and clipped it to n, so at n=9 nearly every walk had all nine nodes free.
Drawing cores of 7, 8 and 9, with the rest as listeners, took the median after 2 s to 47. The mean before had been about 49.

## One listener stands for all

Listeners send nothing. A violation names two correct nodes, and if both are listeners then a correct node of the core disagrees with one of
them. So a core and one listener decide any group, and the listener's messages are counted once for each copy. This is how 64 slots serve
n=32, and why n=32 is searched as fast as n=12.

## Proofs were the bottleneck; probes replaced most of them

| Way to find an attack | Result |
|---|---|
| Branch on single faulty messages and locks | Simple and exact, but denying one message rules nothing out. For two liars or three crashes at n=9, no first proof ended in 4 s. |
| Branch on gates in causal order, and choose messages at the leaves | 300 to 10,000 states for a record, at about 0.3 µs each. Kept. |
| The same, deepest gate first, or widest first | 1.5 to 37 times as many states on most records. I had expected fewer. |
| Replay mutants of the pool's attacks first (probes) | They find 93 to 98% of the flaws, at under 2 µs for 512. Kept. |

With two models, proofs had taken 2.9 million states for 188,000 edits. A dense start alone takes 300,000. So a net that survives the probes
is treated as right, and is proved only when the descent pauses. A line then gets from 120 to about 85 in 0.17 s, where it had taken 1 to 2 s.

That needed a guard. A walk that anchors on a wrong net sinks into nets that few attacks beat and that cannot be repaired: 15 of 15
lines ended with no proved net. Anchors are now a stack, and the walk goes back through it until one survives fresh probes.

## A wrong theorem

A node with exactly f+B+1 messages must deliver on any B+1 of them, so I wrote its delivery for it and took it out of the search. Then my walk
refuted seven of the records. They count the node's *own* echo, which is locked, in place of the origin's message: with one value that is the
same function, and with two it is not. The delivery is now forced only where it reads no signal of its own node. I found this only because I
read every record back as a net, which is now a test.

## Fitting the constants

`benchmarks/search/tuning.py` perturbs all constants at once and regresses the loss on them: six steps, 6,000 to 11,000 runs each.

| Mean over a run, with perturbed constants | Second step (1.5 s) | Fifth step (2 s) |
|---|---|---|
| `byzantine:2`, n=8 | 45.7 | 43.8 |
| `byzantine:2`, n=16 | 85.9 | 83.5 |
| `byzantine:2` and `crash:3`, n=9 | 85.3 | 82.7 |
| `byzantine:3`, n=11 | 127.8 | 119.8 |

What it found: swapping one of a node's messages for another deserves a third of all edits; the heat should be twice the prototype's; long
stalls beat frequent kicks with liars, and short ones without. A negative price on inputs is fatal, and a bonus for relays is farmed with
signals that only their own node reads, which now have a price. Single steps overshoot: heat and patience swung both ways.

## What did not help

An on-and-off trial of 13 options, 4,800 runs of 4 s on seven hard requests:

- Giving 40% of the work to a limit of one more step: clearly worse on three of six requests with a limit, and better on one.
- Drifting with the limit relaxed, or varying stall and heat between lines: no gain.
- Pulling the origin towards a chosen number of receivers, in smaller trials: no gain.
- A second block of 512 attacks: no gain. Remembering the lanes in which a signal was critical: 0.3%, about the noise.

## The roofline

For 45@4 at n=9, which has 10 signals with 38 inputs in all and 9 deliveries with 42, at 2.6 GHz. The times are from a sampled profile of 2.6 million edits.

| | The least that it could take | Floor | Measured |
|---|---|---|---|
| An edit | About 300 instructions to draw it, rewire a node and price 19 gates, at 4 a cycle, and three branches that are random by design | 0.05 µs | 0.36 µs |
| A replay of 512 attacks | Two values, two passes over the signals and one over the deliveries: 236 inputs, at 7 vector instructions each and 4 a cycle | 0.16 µs | 1.5 µs |

So both are 7 to 9 times their floors. The loops run 1 to 7 times, over sets that change with each edit, so I think that the rest is
mispredicted branches. This machine has no counters to confirm it. Only 7 to 16% of edits reach a replay, and the whole walk makes 1.3 to 1.8 million edits a second.
Compiling each net to straight code would close much of the gap, but 2 to 4% of edits are accepted, and each would need a new compilation.

I first used vectors of 512 bits everywhere, and left narrower machines to the compiler. It keeps a vector that is too wide in memory.

| Seconds for the same work | AVX-512 | AVX2 | SSE2 |
|---|---|---|---|
| One block of 512 bits | 1.5 | 7.3 | 5.1 |
| Two blocks of 256, with probes half as large | 1.3 | 1.8 | 4.0 |

So x86-64 uses 256 bits and other machines 128. The 128-bit build ran clean under the address and undefined-behaviour sanitizers on x86-64. It has not been run on ARM.

## Under 5n

The prototype had stopped at exactly 5n for two liars. A 7 s run that was only meant to set a benchmark's budget reported 49 at n=10, and did not keep the
text. It took five more runs to see it again. With that as a seed, dropping a node and repairing gave 44 at n=9 and 39 at n=8, which no search at those sizes had
found from nothing, and larger cores gave 5n-2 from n=11 on. So a cheap protocol is often easier to find in a group with room to spare. A search does not yet look at
groups larger than its own, and it probably should.

## What it cannot find

- 50@3 at n=9 and 37@3 under `crash:3,uniform` came from a SAT solver. The first sends one type to different nodes on different conditions, under
  one lock, which no net expresses. The second has a net, but the walk nearly always ends at 38. The prototype does no better in 2 s.
- With many faults the walks are slow. When the role search had a fixed 4% of the time, 25 of 81 held-out requests with close budgets went
  unanswered in 2 s, against 14 for 0.3.0. It now keeps 44% while it leads, and 10 do.

## Native code

The walk is about 1,600 lines of C, for edits that take a third of a microsecond. One numpy call takes longer than that, and each edit depends on the
last, so there is nothing to batch. The tables that give values and odds are built in Python, and so is every choice that lasts longer than a few milliseconds.
