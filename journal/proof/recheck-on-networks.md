# The re-checker on a network

## The problem

The re-checker assumed that any nodes may fail. It put the faults on the first members of each class of alike nodes, and used every allowed
fault. Both are unsound once a fault model lists its placements: planted on purpose, each passes known wrong plans
(`tests/recheck/test_networks.py`). It also has to stay independent, so it cannot take the list of placements from the checker. A placement
that both left out would be a false pass with balanced accounts.

## What it is given

It gets the network file's text, the fault models as written and the nodes' names in rank order. It has its own TOML validation and its own
enumeration, 170 lines in all. Passing it a list of masks would have saved those lines, and left the most delicate new code with one author.

## Which placements to decide

Times are CPU milliseconds for one best known plan, on a shared 32-core machine.

| Network | Placements | Left by the skipping rule | Branch and bound on all | On those left, with the rule's own cost | One SAT question for those left |
|---|---|---|---|---|---|
| `triangle-9` | 91 | 72 | 2 | 5 | 91 |
| `mesh-12` | 329 | 216 | 18 | 28 | 1,374 |
| `ring-15` | 321 | 285 | 43 | 62 | 2,975 |
| `dual-hub-16` | 137 | 120 | 5 | 10 | 564 |
| a ring of 16 under `crash:8` | 39,203 | 12,870 | 533 | 1,564 | not tried |

The first version skipped a placement whenever every two of its nodes kept their parts in some larger one. The guess was that this would matter
for long lists. It lost everywhere: the placements that can be skipped are the ones that the bounds rule out at once, and testing the rule in Python
costs more than that. So the re-checker now decides every placement, which also makes it a check on the checker's skipping. The rule is in commit a5b78923.

It still maps each placement to its twin with the faults first in each class. The twin need not be allowed by the models, since only the verdict is wanted and no
trace. That keeps the encoding's order of locks within a class valid.

The SAT encoding states the list as one disjunction of exact placements. It is 40 to 110 times slower than the branch and bound on these plans, and is
used only for what that leaves open, and for exported proofs.

## Delay and steps

| Option | `mesh-12` | `dual-hub-16` |
|---|---|---|
| Play each set of silent nodes in turn (steps only) | 98 ms | 96 ms |
| Play all at once, with one bit of an integer for each | 3 ms | 3 ms |

The second is an event queue over times, so the same 80 lines give `steps`, with every message taking one unit, and `delay`. It uses no symmetry, which would be
unsound for delay. Asking the solver for a slower placement, as for thresholds, was not tried: it would have to unroll up to thousands of distinct times.

## Models that Spin could not read

Spin refused 24 of the example fleet's 55 protocols with "inline text too long". The check of the properties was an inline that held every rule, and it was expanded
in every rule, so the model also grew with the square of the rules. It is now a process of its own, which looks at each state once. The choice of which faulty messages to accept had one
option for each sender in each test. It now walks the senders once. Spin and the C compiler accept all 55, a protocol of 512 rules (50 s), and one with 8 tests a rule at n=32 (4 s).
With 39,203 placements, or with 512 rules at n=32, Spin reads the model but the C compiler had not finished after 100 s. Spin could not search those in any case.
