# Making per-node protocols readable

`polishing.md` describes what replaced this.

## The problem

A search that gives each node its own rules writes files of 24 to 74 lines. Reading them showed three sources of length:

1. A count over signals of two types needs one line for each way to split it.
2. Terms that never decide anything are left over from the walk.
3. Nodes that could be alike differ by accident, so each needs a role and its own lines.

The aim was two thirds of the lines, on the 23 records of over 20 lines.

## Options

Each row includes the ones above it. Times are CPU time with 0.3.0's checker as the oracle.

| What | Median share of the lines | Records at two thirds or less | Time |
|---|---|---|---|
| Restating: drop dead signals, letter each sender's types anew, rebuild triggers from truth tables, join equal lines | 0.89 | 1 | 2 to 45 ms |
| Guesses that an oracle must accept: copy a listener, merge two types, drop a line or a test, reuse a trigger | 0.56 | 13 | 0.2 to 10 s, 20 to 460 calls |
| Random nudges between descents, for 30 s | 0.53 | 15 | 30 s |

## Wrong guesses

- We expected the lettering to do most of the work, since split counts are what one sees first. It helps little. The found protocols
  count a node's *two* signals together, and those cannot share a letter without sharing a lock. Merging them is often right, but only an oracle can say so.
- We expected the random nudges to close the gap on the rest. They take 49@3 at n=8 from 19 lines to 13, and 45@4 at n=9 from 38 to 27. They do nothing
  for the two-model records, where an oracle call costs 40 to 160 ms and every node really differs.

The nudges sometimes remove a step as a side effect, because the oracle accepts anything that is no slower.

## Choice

Restating is cheap and keeps a verified protocol verified, so it can run on everything. The oracle's passes take a time limit, and the caller spends it
where a protocol is likely to last. A dedicated two-level minimiser such as Espresso does not fit: the target form is counts of senders, not cubes.
Truth tables as Python integers are quick up to 16 inputs a node, and a protocol with more is left as it is.
