# Sweeping a state's open sends

## The problem

A request for `byzantine:3` waited seconds for the proof of a late find. The earlier tuning (`checker-one-role-a-node.md`) had used
the records, which have at most two liars and nine senders. So we collected what the search really hands over: 28 searches of 10 to
25 s, for ten sets of models at n=9 to 32, gave 344 checks. Every second search was held out until the design was settled.

Of the 196 checks to tune on, 52 took over 0.25 s and 10 were undecided after 5 s. Times are CPU seconds on a busy machine, and vary
by a third or more from run to run.

A hard find has about ten senders and 30 sends. Under each of 36 to 100 placements of a lying origin, the checker went through about
2^7 sets of first votes times 2^7 sets of second votes, at 4 µs a state. None of the five orders did much better than the others.

## The roofline

A state needs three fixed points over some 80 rules. One at a time that is a few thousand dependent operations. Bit-sliced, a counter costs two
vector operations for each sender and count, so a pass over ten nodes is about 1,200 cycles for 256 states. Twelve passes, the trial of each node's
faulty messages and three transpositions make 30,000 cycles, or about 35 ns a state. We measured 16 to 30 µs a batch on the busy machine, which is 60 to 120 ns.
A hard find now takes 1,000 to 2,000 batches, and the rest of its time is Python: the key, the costs, and sampling the orders.

## Options

| Option | Why, or why not |
|---|---|
| Update the spreads incrementally, as the search's own screen does | Perhaps 10 to 20 times. A state would have to carry its spreads, or depend on its parent, which shards cannot allow. Not built. |
| A truth table for each node | Similar, and needs a second engine for nodes with many inputs. Not built. |
| Real states in the lanes of a vector | Peers, locks and faulty messages are decided one state at a time, and the visited set alone costs 60 to 100 ns. Not built. |
| **A relaxed search inside one state, as a bound** | Kept. It needs no peers, no traces and no exact last run, because giving up is always sound. States, shards and accounts stay as they were. |

## What each change gained

Batches on twelve of the hardest finds, as a geometric mean:

| Change | Batches |
|---|---|
| Questions in the order of the rules | 21,250 |
| By the round in which a send can first fire | 6,075 |
| By the number of tests that wait for it, alone | 4,160 |
| By round, then by the number of nodes that hear it | 4,490 |
| **By round, then by the number of senders that hear it** | 2,670 |
| The same, with influence passed back through the net | 2,640; not kept |
| **Filling the first batch with every answer to the first eight questions** | 1,530 |

Asking last about a node's second send of one type changed nothing on the finds. It took an irregular Imbs-Raynal under `byzantine:3` from over 10 s to 0.6 s.

| | Before | After |
|---|---|---|
| The 196 checks to tune on: p90, slowest | 1.9 s, over 5 s | 0.05 s, 0.15 s (0.28 s for one wrong ring) |
| The 148 held out: sum, p90, slowest | 39.6 s, 0.60 s, 9.5 s | 2.8 s, 0.04 s, 0.30 s |

## Wrong guesses

- **A send that a relay already covers need not be asked about.** It must be: the relay may be reachable only through that send, and then value 1
  cannot have the lock as well. Without the question, 355,000 sweeps ended on a set of answers that no run has.
- **A state's promises mean what the sweep's do.** A state lets a wider send keep a promise. The test that the sweep loses no violating state found the
  difference at once. No verdict could have changed, since the sibling state holds the same run, but the sweep now ignores such promises, so that test is exact.
- **What was left on `n8-76-at-2` was an oddity of that record.** Its nodes' messages to themselves could keep each other's promises, and the sweep gave up on
  5,000 states. A fixed point inside each node halved the time for 25 lines, so we dropped it. Then a new version of the search made a find
  that took 1.9 s for the same reason, across two nodes. Working `most` out again with the faulty messages that suit each node settles both in under 0.1 s.
  Only batches with a survivor pay for it.
- **A limit on states bounds the time.** With sweeps it did not, and a differential run stood still for ten minutes. The limit now counts sweeps too.
- **A sample of placements is representative.** With an origin that does not lie, most placements take one state, and a narrow sample often held no other. Those are now left out.

We also tried to delete older reductions. Without implied triggers, rings take half as long again and near misses a fifth longer, so they stay. Without the
sample's preference for open states the results were mixed.

## What is left

We made harder irregular votes than before: 150 random edits of a textbook protocol at n=16, each kept if the re-checker still passed it, under four models.

| Eight from | Undecided in 10 s before | After | Slowest that is decided |
|---|---|---|---|
| Bracha | 0 | 0 | 2 to 3 s, as before |
| Imbs-Raynal | 4 | 0 | 6 to 9 s |
| `arx-4f` | 7 | 8 | |

`arx-4f` has three votes in a row, and the one that was decided before took all of 10 s. A larger budget for a sweep decided one of the eight in 3.6 s, but a state could then take seconds. A person proves these by counting: if one
node has 13 votes, every node has 11. Neither the states nor the sweep reason across nodes like that. It would be another reduction, for protocols that the
search does not make. On a cluster such a check moves to shards.

Votes among peers got slower, because a sample of the sweep runs out of batches before it is turned down: the median of 20 irregular votes rose from 0.11 s to 0.21. One of them takes
3 to 5 s, before and after, because the first sample underestimates it a thousand times over and no other order is tried.

With the sweep forced on in every branch, no verdict differed from the re-checker's in four samples of 63,000 near misses in all. The last 21,000 were on the final kernel,
as were 10,629 edits of the search's finds and the records, of which 3,437 pass.

## Twice as wide

The sweep had room for 64 wires, and for 64 rules and 32 sets of senders at a node. Plans that are [constructed](../search/construction.md) for sparse networks often need a little more, and their proofs then took minutes or never ended.
All three limits are now 128. A node's faulty messages have a byte for each counter in place of four bits, and the answers are transposed 64 wires at a time. The argument for the sweep is unchanged.

| A plan for "three crash, or two lie" on | Wires; sets of senders | Before | Now |
|---|---|---|---|
| A cube of eight sites of two | 74; 54 | Undecided in 20 s | 849 states, 0.5 s |
| The circulant of 13 nodes with gaps 1, 2 and 3 | 91; 50 | Undecided in 20 s | 482 states, 0.7 s |
| The circulant of 16 nodes with gaps 1, 4 and 5 | 97; 53 | Undecided in 20 s | 849 states, 1.0 s |
| Draw 20003 of `benchmarks.topologies`, which also has a cut | 59; 42 | Undecided in 8 minutes | 9,561 states, 2.1 s |

Four sweeps that fitted before took 39, 16, 263 and 114 ms, and now take 39, 16, 253 and 116. Room for 400 sets of faulty messages at a node, in place of 96, gained nothing.
The limit on sets of senders was 64 at first, until a plan with 66 was not proved in ten minutes.

With the sweep forced on, no verdict differed from the re-checker's on 1,000 near misses of three constructed plans, of which 423 fail. Each plan has 74 to 91 wires and a node with 38 to 54 sets of senders.
A Byzantine node's wires are left out, so some placements of the smaller two have 64 or fewer. That run had the limit of 64 sets. Three planted bugs in the new code each pass a plan that lacks a rule, and `tests/check/test_sweep.py` catches them.
