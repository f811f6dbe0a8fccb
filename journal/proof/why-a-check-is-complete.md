# Why a check is complete

A [verdict](../../docs/verdicts.md) of `verified` claims that no run was left out. This entry gives the two arguments for that which do not depend on the checker's reductions.

## Accounts

The *accounts* are counts that show that a check left no state out. A search that lost some of its waiting states would end just like one that finished. So every search, local or sharded, tallies
states by range of their hash, each tally as a count and a 64-bit sum of hashes. A successor is tallied when it is
generated, before it is buffered or sent. `imbalance` in `core/accounts.py` demands that:

- the ranges cover the hash space, in order and without overlap;
- in each, generated = received = stored + duplicates, stored = expanded, and no violation was seen;
- the initial states that were expanded are one for each placement of the faulty nodes. It works their number and
  checksum out from the protocol and the model by a recurrence, without the checker's list. On a network, interchangeable
  nodes have equal weights, so placements that mirror each other have one checksum. It weighs every placement of the
  fault models, and demands each different checksum exactly once.

It runs when a verdict is issued and again when the ledger takes it. In JSON, `placements` is a count and a checksum,
and each row of `ranges` holds its two bounds, the five tallies in the order above, and the violations.

Accounts catch states that were lost, repeated or damaged. They cannot catch a successor that was never generated;
that is the re-checker's job.

## Why two values are enough

A check covers one broadcast and the values 0 and 1. Take a violating run with any number of values, and watch one:
the origin's, or if the origin lies, one that a node whose delivery counts has delivered. Call it 0. Rename every
other value to 1, and drop the steps that now repeat an earlier one.

What is left is a run. A test counts senders of one value, and merging values only adds senders, so every trigger that
held still holds. A lock that held another value now holds 1, so it blocks the same sends of 0 and no send of 1. The
steps with value 0 are untouched.

A wrong delivery is still wrong, so a violation of integrity or consistency remains. If the violation was a node left
without a delivery in a final state, the merged run may owe more steps with value 1. Take them. They enable nothing
for value 0, so that node either never delivers, which is the same violation, or delivers 1, which violates
integrity or consistency.
