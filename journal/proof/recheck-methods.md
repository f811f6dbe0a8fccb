# The re-checker's methods, and how the two checkers are compared

[The manual](../../docs/evidence.md#the-re-checker) shows how to call the re-checker. This entry gives an overview of how it decides, and of the runs that compare it with the checker.

## The re-checker

It was written from the [language](../../docs/language.md)'s definition alone, without reading the checker, the parser or the
step function, and imports none of them. It has its own reader and its own `messages` and `steps`. Its build is a
hash of its sources and the solver's version.

It looks for a final state that violates a property, in two ways. Neither assumes a bound on rounds.

| Method | How it works | Quickest on | Argument |
|---|---|---|---|
| Branch and bound | For one placement of the faults, it decides one send at a time. It drops a branch when the sends that must follow, and those that still can, leave no room for a violation. It can only rule a placement out. | Protocols with one role a node, and symmetric ones | [bounds.py](../../src/rbfoundry/recheck/bounds.py) |
| SAT | A logic program derives the sends from the adversary's choices: the faulty nodes, the locks' values and which faulty messages arrive. CaDiCaL solves it. If a solution has sends that only justify each other, a constraint that every real run satisfies forbids that circle, and the solver is asked again. | Large quorums with no symmetry | [ENCODING.md](../../src/rbfoundry/recheck/export/ENCODING.md.j2), which every evidence folder holds |

The branch and bound goes first, and the solver decides each placement that it leaves open. If the placements so far
suggest a long wait, the solver also gets turns at the whole question, and the first to finish gives the answer.

| Outcome | Means |
|---|---|
| `verified` | Every placement was ruled out, by the bounds or by the solver. |
| `failed` | A solution was played as a concrete run, and its final state violates a property. |
| `inconclusive` | The time limit passed, or the text could not be read. It is never a pass. |

For `steps`, the solver is asked for a placement of silent nodes that is slower than the slowest so far. That
placement is played, and the question is asked again until there is none.

For a plan on a network, the re-checker gets only text. It reads the network file and the fault models, and lists the
placements, with code of its own. It skips none of them, but decides only one of those that differ just in nodes which the rules
and the cuts treat alike. For `steps` and `delay` it plays every placement that has a correct origin.

## The differential run

```sh
python -m benchmarks.differential --cases build/near-misses.jsonl
```

It makes 210,000 near-miss protocols with distinct keys, each one to three edits from a verified one. About a seventh have
one role a node: edited records, and textbook protocols that random edits have made irregular. No pass may beat the
lower bounds. Outcome,
`messages` and `steps` must match between the re-checker and:

| Search | On | Most states |
|---|---|---|
| The checker | every case | 300,000 |
| The checker, forced into another order of questions | every case | 5,000 |
| The checker, forced to sweep, for at most 0.2 s | n up to 10 | 5,000 |
| One earlier `--reduce` stage | n up to 8 | 5,000 |
| The literal search, `--reduce none` | n of 4 and 5 | 5,000, or 3 million for a sample of the smallest |
| The literal search | extra cases with n of 2 and 3 | 200,000 |

Every trace must replay and all accounts must balance. A search that reaches its limit is counted as undecided.
The run fails on any disagreement, and prints the smallest ones shrunk. It also fails unless both sides decided
200,000 cases with n from 4 to 16, a quarter of them verified. With `--cases`, a later run reuses the cases, and
the re-checker's answers while its build is the same. The tests run 2,000 such cases.

Near misses seldom have odd cycles, so a second run compares the re-checker, its solver alone and the exported CNF with
another encoding on 200,000 small protocols that are rich in cycles, rules that never fire, relays and messages to
oneself. It also compares the two methods on every placement. A third plants bugs in the branch and bound, and the tests
must catch each.

```sh
python -m benchmarks.check.cycles
python -m benchmarks.check.recheck_bugs
```

The literal search needs a million states for the smallest pass at n=4 against crashes, so nearly all the passes that it confirms have 2 or 3 nodes.

Spin exits with 0 when it runs out of memory or depth, so the exported `run-spin.sh` reads its report instead. The tests run Debian's Spin on right, wrong and cut-off cases. TLC has no official package in Debian, conda-forge or PyPI, so without its jar they check only the module's syntax.
