# The re-check as a logic program

The logic program is still in use, but clingo is not: [it lost solutions](recheck-lost-solutions.md).

## The problem

With one role a node, the re-check took up to 33 CPU seconds on a record, and every answer waits for it. Timing its
parts showed that counting `steps` took under 40 ms, and that the time went into the solver, on records with liars.
The slow ones all passed eight circles and started unrolling, so a protocol of 50 to 85 rules had grown to 30,000 to
46,000 clauses within two seconds. Their `relay` rules form one large cycle, and with no symmetry each forbidden circle
excludes few solutions. [The earlier design](recheck-encoding.md) imitates an answer-set solver from outside, a full
solver call for each circle. A real one does this during propagation, and counts without clauses.

All times are CPU times on one core of a busy 32-core machine. The rows of the next table are single runs, so
differences under a fifth mean little.

## What each change gains

The set is the records with liars, under each of their models, and one irregular all-vote protocol at n=16: 27 checks,
without `steps`. The last column is `optimistic` at n=32 with 10 liars.

| Design, each adding to the last | All 27 | Slowest record | Irregular | n=32 |
|---|---|---|---|---|
| Lazy circles in CaDiCaL (with `steps`) | 126 s | 33 s | 0.08 s | under 0.5 s |
| The same choices in clingo, with flat counts | 5.1 s | 0.71 s | 1.3 s | |
| Swap values, so that totality's delivery is 0 | 3.3 s | 0.34 s | 1.0 s | |
| The solver's `trendy` settings | 2.6 s | 0.27 s | 1.0 s | |
| Take every message with 1, and every message for safety | 2.4 s | 0.23 s | 1.0 s | over 2 s |
| Shared totalizers for more than 8 senders | 1.5 s | 0.19 s | 0.17 s | 1.4 s |
| Sort a class's correct nodes by their choices | 1.4 s | 0.18 s | 0.17 s | 1.2 s |
| No help from faulty nodes for validity; sort by locks only | 1.3 s | 0.17 s | 0.15 s | 0.8 s |
| **Use every allowed fault** | no change | no change | no change | 0.4 s |

Nearly all of the gain is the change of solver. I expected much of the dominance arguments, which remove half of the
adversary's choices, and they gave the records about a quarter. The last four rows mostly win back what clingo lost on
large quorums: with flat counts, five of the six textbook protocols at n=32 were undecided at 2 s, because showing that
two quorums meet needs the partial sums as variables. Sorting had gained nothing in the SAT design. Here it took
`imbs-raynal` at n=32 from over 2 s to 0.05 s. Each argument is in `recheck/export/ENCODING.md.j2`.

## What did not help

- Shared counts with no tree (one native count for each total) left four of the protocols at n=32 undecided at 2 s.
  Native counts over the tree's halves took 2.2 times as long there as explicit pairs.
- Asking for each property separately, under assumptions, was 12% slower than one question. There are two questions
  now, as safety and liveness fix different choices. Each gets a new solver, so no answer rests on incremental state.
- Thirteen other solver settings were between 5% faster and 35% slower. `--trans-ext=all` ran for ten minutes and took 19 GB
  in a phase that the clock cannot interrupt, so translation is now off altogether.
- The lazy design is still faster in two places: by 4 ms on the median known pass, and by half on the irregular all-vote
  protocol. That does not pay for two engines in trusted code. It is kept in `benchmarks/alternatives/recheck_lazy`.

## How it was checked

The 945 known answers agree in verdict and cost. The lazy design agreed on all of 5,602 near misses. Of 1,125 edited
records it agreed on the 924 that it decided within its limit of 0.7 or 2 s. The tests also compare it with the literal
unrolled encoding, and check that each randomly played violation leaves a solution with the same faulty nodes.
