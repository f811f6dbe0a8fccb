# What a state of the checker is

## The problem

The search calls the checker on thousands of nearly right protocols, and a pass must exhaust the space. With received
sets in the state, Bracha at n=4 passes a billion states. The prototype kept nodes' local states, counted up to
symmetry, and needed 12,406 states for Bracha at n=16, 4.3 million for `arx-4f` at n=16 and 26 million for
`optimistic` at n=10. No hash table makes that quick. The states had to go.

Tests only turn true, and the two values meet only at locks. So most of what an interleaving records is irrelevant,
and a fixed point can work it out from a few choices.

## Three designs

| State | Bracha n=16 | `arx-4f` n=16 | `optimistic` n=16 | Largest known answer |
|---|---|---|---|---|
| Local states, counted (the prototype; not rebuilt) | 12,406 | 4.3 million | 26 million at n=10 | |
| 1. Each lock's value and each node's faulty messages | 81 | 111 | 1,749 | three unfinished past 10 million |
| 2. Each node's sends; faulty messages only on a clash | 49 | 67 | 483 | 126,703 |

Design 1 (commit 369b7bc) mirrors the adversary: give this node the messages that it lacks, or do not. It looked
finished on the published protocols, and we were wrong to judge by those. Three known answers, all mutants of
Imbs-Raynal, ran for 10 seconds without ending. A node there can come to send by two rules, with 0, 1 or 2 faulty
messages, and the search listed every mixture of reasons for the same set of senders.

Design 2 asks first *whether* a node sends, and how only if that is still in doubt. In a right protocol the bounds
nearly always end the branch before then. On 8,000 near misses (seed 77; 3,494 verified), capped at 100,000 states:

| States of a pass | Median | p90 | Capped |
|---|---|---|---|
| Design 1 | 82 | 51,495 | 277 |
| Design 2 | 71 | 4,452 | 176 |
| Design 2 with implied triggers | 46 | 1,984 | 120 |

Design 2 alone made some cases worse: the ring at n=16, `crash:3` went from 3,290 states to 11,270. It had lost the
knowledge that a node which never forwards cannot have heard the message, and so cannot deliver. Implied triggers put
that back, and the ring returned to 3,290.

## What each part is worth

`python -m benchmarks.alternatives.checker_variants`, 8,000 other near misses:

| Variant | Pass: median | p90 | Capped, of 3,405 | Failure: p99 | Capped, of 4,595 |
|---|---|---|---|---|---|
| As shipped | 43 | 1,938 | 120 | 1,092 | 5 |
| No relevance | 49 | 2,686 | 141 | 1,474 | 5 |
| No implied triggers | 58 | 4,279 | 152 | 4,164 | 11 |
| Swap whole nodes, not groups of tied rules | 50 | 5,388 | 192 | 1,115 | 10 |
| Downstream sends first | 94 | 37,986 | 243 | 11,935 | 27 |
| No pruning by bounds | 144 | 68,862 | 312 | 21,165 | 26 |

We expected deciding the last sends first to win, since a person proves Bracha's totality from READY alone. It lost:
a promise that nothing upstream supports yet prunes very little.

Finding a counterexample needed no work of its own. Placements with a correct origin go first, and "never" before
"promised", so the first leaf is usually the plainest attack.

## What is left

Of the 131 cases of the first set that were still capped, 127 use `next`, most of those we read to send a vote. A vote among 14 distinct nodes
has 16,384 outcomes, where the re-checker's counters need milliseconds. We sketched a first pass that treats `next k`
as a plain send with some losses, which restores the symmetry. It was not built. By our reading it would settle only
about half of those cases, and it adds trusted code where the search does not need it: on five requests, 6 CPU seconds
each, all checks together took 7% to 11% of the time, and 12 of 1,895 reached the search's cap.

## What we took from others

Only abstracts and excerpts were read, and after the first design ran.

- Threshold automata (Konnov, Lazić, Stoilkovska and Widder, [tutorial on ByMC](https://doi.org/10.1007/978-3-030-50086-3_11);
  Kukovec, Konnov and Widder, "All Flavors of Threshold Automata") run many firings of one rule as one transition, and
  so get short runs. Our spreads rest on the same property. ByMC then asks an SMT solver about all n at once; we need
  one n, roles and rings, and a count of states to account for.
- [Stateright](https://docs.rs/stateright/latest/stateright/trait.Representative.html), following Symmetric Spin, maps
  each state to a representative of its class. We never sort a state. We branch as integer programming does with
  [orbits](https://scipopt.org/doc-6.0.1/html/prop__orbitalfixing_8c.php): the first of a class says yes, or all say no.
  Successors then depend on the state alone, so the count is the same on any number of shards.
- TLC can [miss liveness violations under symmetry](https://github.com/tlaplus/tlaplus/issues/59). Validity and
  totality sound like liveness, but here they are tests on one final state, so that trap does not apply.
