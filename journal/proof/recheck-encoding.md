# The re-checker's encoding

This design was replaced by [a logic program](recheck-answer-sets.md). The unrolled encoding is now in `testbed/`.

## The problem

Every protocol is re-checked before it is handed over, and a search may take only a few hundred milliseconds. The
first SAT prototype, which unrolled rounds, took 0.6 s on Bracha at n=16. Unrolling also needs a bound on
rounds, and a bound that is too low is a false pass: a chain made with `next` takes 33 rounds at n=32.

All times are from one core of a shared 32-core machine. Repeats of one variant differed by up to a factor of 2
as the load changed, so only larger gaps mean much.

## Rounds, or one final state

| | Unrolled, a variable for each faulty message, bound checked | One final state, circles forbidden lazily |
|---|---|---|
| 24 committees and rings, median | 114 to 152 ms, 6 to 8 undecided at 2 s | 4.1 to 6.6 ms |
| 33 known passes, median | 1.6 to 2.0 s, 16 or 17 undecided at 2 s | 9.2 to 9.7 ms |
| 6 textbook protocols at n=32 | all undecided at 2 s | median 87 to 157 ms |

That is three alternating runs of `python -m benchmarks.check.recheck_latency --unrolled --seconds 2`. The comparison
flatters the winner, because the loser (`benchmarks/alternatives/recheck_unrolled.py`) also lacks symmetry and
shared counters. That makes it a good oracle, and the tests use it as one.

The chosen design is the loop that answer-set solvers use: solve the completion, test the model, add a loop
formula ([ASSAT](http://assat.cs.ust.hk/assat-1.3.html), of which I read the summary page). It suits a re-checker
for a reason besides speed. A pass needs only that every clause is true of every run, and a failure is a run that
was played. A mistake in choosing what to forbid can cost time but not an answer.

The other saving is that correct senders' messages all arrive, so receivers who hear the same senders share one
counter. Each receiver adds only a number from 0 to f for its help from faulty nodes. I first meant to skip that
number and let each test fall anywhere between "no help" and "all help". On paper that is exact for a final state
when a type's tests share a sender set, but not for order: help taken early to start a loop still counts at the end.

## What to forbid

| Refinement | 1,200 mutants, total | Bracha, n=16, 2 liars |
|---|---|---|
| Exactly the sends that did not play | 294 s, 24 undecided at 8 s | undecided at 8 s |
| First whole rules and classes in which nobody played | 10.9 s | 17 ms |

An exact circle comes back in every permutation of the nodes. I thought that whole classes had settled this, since
no mutant in 5,000 took more than 18 solver calls. Then two of 220,000 passed the 60 s limit. In the first, with
n=13, my reading is that one node can start a `relay` loop with the liars' help while the rest ride on a circle, so no class is wholly
unplayed. The second, with n=16, has `next`, so its classes are single nodes.

| Fix | First case | Second case |
|---|---|---|
| None | over 60 s | over 60 s |
| Sort each class's correct nodes by their sends | 5.4 to 5.8 s | undecided at 10 s |
| After a few circles, only unroll | 2.4 s | 2.2 s |
| After 16 circles, do both | 0.24 s | 5.1 s |
| **After 8 circles, do both** | 0.07 s | 2.1 s |

Unrolling here is not a bound. It says that the rounds either go on growing or have reached the claimed state,
which is the same clause as a loop formula with another part of the sends, so one function makes both. Sorting
needed an argument of its own and gained nothing beyond the noise elsewhere, so it was dropped. I did not build level
orderings: comparing a sender's level with the receiver's gives every receiver its own counters, which is the cost
that this design avoids.

## Smaller choices

Each row is one run, in ms.

| Variant | 322 known passes, total | 1,200 mutants, total | Bracha, n=32, 10 liars |
|---|---|---|---|
| **CaDiCaL 1.9.5, totalizers** | 3,800 | 12,283 | 99 |
| Sequential counters | 5,259 | 13,966 | 309 |
| CaDiCaL 1.5.3 | 3,104 | 10,497 | 101 |
| CaDiCaL 3.0.0 | 4,508 | 13,484 | 97 |
| Glucose 4 | 2,638 | 8,811 | 56 |
| MiniSat 2.2 | 3,171 | 9,064 | 50 |
| **A later run, faulty nodes first in each class** | 3,647 | 10,871 | 152 |
| The same run, no symmetry | 5,766 | 15,253 | 367 |

I expected the solver to be the cost. It was a fifth of the profile, and making clauses in Python was most of the
rest. Glucose is about 30% faster in total but only 0.3 ms faster on the median committee or ring, so CaDiCaL stayed.

The largest cost of a typical re-check was `import pysat.solvers`: 28 to 33 ms, against 6 to 7 ms for the extension
module under it. The wrapper also turned Ctrl-C into a solver error. So the code calls the extension directly. That
interface is not documented. An answer counts only if it is one of the two known values, and the version is in the build.

## Bugs, and what found them

- Reading the code again before its first commit: the cache of faulty offers left the cap out of its key, so two types
  that only liars send could share a counter capped for the other. That could give a false pass, and all 945 known answers
  passed with it. It has a test now.
- Fuzzing the reader against the product's parser: a lone carriage return ended a comment for the parser only,
  so the two read different protocols from one text.
- Planting 25 bugs in the re-checker: the tests missed 5. Three got tests (the order of locks, and two in the classes).
  One changes a cache key only where the count is empty. One asks for three delivering nodes for consistency, and I found
  no protocol whose verdict it changes, since a third correct node either delivers or breaks totality.
