# Forgetting a verdict without reading the whole ledger

## The problem

The learner was one fold over the feed, so one dispute made it start again. At a year's verdicts that was 22 to 97 days. What it publishes must still equal what a
learner gives that never saw the verdict. Four things were in that fold: the tables, the guard, the library of protocols, and now the shapes.

## Options

None but the last was built. They were dropped by reasoning, so they have no numbers.

| Option | Why not |
|---|---|
| Snapshots, and a replay from the one before the verdict | The cost is the verdict's age, and audits reach old verdicts |
| Take the verdict out of the state (`Shelf.without`, which existed) | It was not equal to a fresh learner: the verdict's wins stayed, and what it had pushed off a shelf stayed lost |
| Learn from a sliding window of the whole feed | The cost is bounded, but a day of threshold searches would wipe out a fleet's shapes, and a proven protocol never comes again |
| Two overlapping trainers that hand over | The younger has fewer rounds, so it would take notes as fresh that are stale for the published tables |
| Keep a disputed verdict's note for the tables, since a note does not rest on the verdict being right | It breaks the promise that a disputed verdict teaches nothing |
| Keep all notes in a database beside the learner, and fold again from there | Up to 0.2 TB a year, and the fits still take as long as the ledger is old |
| **Independent chapters for the libraries, and two terms for the tables** | Chosen |

A table's round builds on the last, and removing one note moves the boundary of every later round. I found no way to make that local, short of changing how tables are fitted.
So the tables' memory is bounded instead. That gives up little for the shipped tables: each round already draws them 7% back to where they began, and
[a cluster hardly improves them](trained-cluster.md). The first term is kept so that `--policy tuned` does not lose its training. The price is that the guard and the counts also go back at each term. Since 0.11.0 [they no longer do](../bugs/policy-forgets-each-term.md), and the figures below for the first and middle terms are those of reading everything.

## What a dispute costs

`python -m benchmarks.ledger.forgetting`, on real verdicts under new keys, of which 7% have a note. These are CPU seconds of the catalog and the learner in one process, on a busy machine, each measured once.
A real learner also rests four times as long as the leader took.

| | 600,000 verdicts | 3,000,000 |
|---|---|---|
| Reading everything, as each dispute used to cost | 14.0 s | 79.0 s |
| A verdict with no note for the tables, anywhere | 0.18 to 0.19 s | 0.20 to 0.22 s |
| With a note, in a middle term | 0.21 s | 0.20 s |
| With a note, in the current term | 0.77 s (75,712 verdicts) | 1.22 s (116,416) |
| With a note, in the first term | 2.8 s (337,856) | 3.6 s (378,560) |
| The checkpoint | 48 kB | 62 kB |

The most that is read for one dispute is two terms. Those passes' notes close no rounds. A term full of real notes also needs its rounds fitted again, which was not timed.

Later runs used the tables of `benchmarks.ledger.larger`, in which every verdict has a note:

| | 1 million | 10 million | 100 million |
|---|---|---|---|
| Reading everything | 22 s | 195 s | 2,052 s |
| A verdict in a middle term, or with no note for the tables | 0.15 to 0.22 s | 0.10 to 0.15 s | 0.16 to 0.17 s |
| With such a note, in the current term | 1.8 s (213,568 verdicts) | 0.3 s (38,528) | 1.0 s (123,136) |
| With such a note, in the first term | 3.8 s (475,712) | 2.2 s (300,672) | 2.9 s (385,280) |

## What still grows

- The checkpoint has about 50 bytes for each chapter, which is 0.6 MB at 100 million verdicts.
- If a disputed protocol was an example of its chapter, all chapters' examples are merged again, from the learner's own files.
- The ledger does not record which passes a re-checker's build has seen, so withdrawing one still means reading everything.
