# The differential run on networks

## The twin

The checker and the re-checker could fall into the same trap, since both take their reductions from the same theory. A third opinion with no reductions has to decide 100,000 cases in minutes.

| Option | Why not, or why |
|---|---|
| The checker with `--reduce none` | A pass among four nodes takes a million states or more. It is run on the cases of two and three nodes, and agreed on the 7,378 that it finished. |
| The kernel at an early stage, one placement at a time | It shares the normal form of runs, and all its C. Not built. |
| The steps of a run as clauses, solved under each placement in turn | Chosen. It also says which placements break a plan, which steers the generator and tells which traps a case would catch. |

The twin does assume that a node can take a message at any time after it is sent, and sends to all its targets at once. It shares the parser with the checker. The re-checker has its own.

## The cases

A walk draws a network of 2 to 7 nodes with uneven sites, overlapping vendors and one or two fault models, finds a textbook protocol that passes there, and makes 60 small edits to its rules, roles, ranks or faults.
It keeps an edit unless more placements break the result. Half of the cases lose every link that they do not use, which tests the theorems on sparse networks.

The first version never ran the sweep, because the checker chooses it only for large spaces. That run was stopped after 35,754 cases without a disagreement. Now every case is also swept and searched in one more order, and edits of the
best known plans, of 8 to 16 nodes, go to the two checkers without the twin.

## The result

`python -m benchmarks.network_differential --jobs 4` took 2,132 CPU seconds. The three agreed on the verdict and all five costs of 101,782 cases with different keys, of which 42.5% were verified and 37.0% had liars.
No theorem ruled out a verified plan, and 2,260 plans met their lowest price. The two checkers also agreed on 4,648 edits of large plans, of which 49.2% were verified.

A case catches a trap if it fails, and none of the placements that the trap leaves shows that.

| Trap | Cases | Share |
|---|---|---|
| Only the largest placements | 2,436 | 2.39% |
| Faults on the first members of each role | 1,467 | 1.44% |
| Mirror images merged whatever their `uniform` flags | 389 | 0.38% |
| An outage always takes a whole unit | 273 | 0.27% |
| Skipping by pairs of different nodes only | 110 | 0.11% |
| Mirror images merged in a file that uses `next` | 82 | 0.08% |
| One listener stands for the others | 42 | 0.04% |

The rare traps would slip through the quick run in the tests, so cases for them are kept in `testbed/data/network-traps.jsonl`.

## With routes and cut links

`python -m benchmarks.network_differential --count 0 --large 0 --cuts 57000 --seed 1` took 2,200 CPU seconds. Its networks have spans of one or two circuits, routes, hubs with no nodes, and spans between single nodes.
The three agreed on the verdict and all five costs of 59,597 cases. In 52,838 of them some placement cuts a pair, and 20,455 of those are verified, 2,578 with liars. No theorem ruled out a verified plan.

| Trap | Cases |
|---|---|
| Links never fail | 4,322 |
| One cut stands for all those with the same faulty nodes | 691 |
| Faults on the first members of each role, though cuts tell them apart | 430 |

An earlier run of 11,378 cases had 16 disagreements, all from [one bug](../proof/recheck-cuts-and-signatures.md#what-the-comparison-found).

## With the origin's signature

`--signed 50000 --seed 1` took 1,929 CPU seconds. The three agreed on all of 51,130 cases, of which 17,981 are verified. 8,851 of those fail without the `signed` line, and 12,088 cases have cuts too. No theorem ruled out a verified plan.
Both runs came before a file had to say whether an exception to a span is a fibre of its own. The drawing now says so, and the same seeds give the same networks.
