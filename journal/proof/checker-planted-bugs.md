# Testing the checker by breaking it

## The problem

A checker that agrees with every known answer may still be wrong, if no known answer turns on the code in question.
Wrong protocols tend to be wrong in many ways at once, so a checker that loses one counterexample usually finds another.

## What we did

We wrote 66 one-line bugs, and looked for a protocol that shows each one, before writing most tests.

| Source of cases | Result |
|---|---|
| Random walks among verified protocols of 3 to 8 nodes, 123,482 mutants | The checker as shipped made no false pass; all 54,817 passes were re-checked. |
| The 78,895 of those and of the near misses that were worth keeping, against 56 of the bugs | 53 bugs changed a verdict. The shortest case for each is in `tests/check/sharp-cases.jsonl`. |
| Written for the purpose | The other three. |

The three that random search never showed are the finest points of the semantics: a `next` set with nobody in it takes
no lock; nodes that send with `next` are not interchangeable even if they all hear the same; and two relays can wait
for each other. Our first protocol for the last was wrong. We meant it to have no consistency violation, and the
checker found a real one, in which each node takes its lock by relaying its own value first. The case in the tests
feeds each node one value only.

A test that pins a number of states would catch nearly every bug, and say nothing about whether the number is right.
The run leaves those tests out.

## The one that got away

The first full run caught 65 of 66. The survivor made the literal search wait for crashers to finish before it called
a state final. That changes no verdict, by the very argument that lets the reduced search run crashers to the end. It
does change which states violate, so the naive twin now counts those too.

## What the re-check is for

41 of the bugs made the checker alone pass a wrong protocol, with accounts that balanced. None got past the re-check.
The six bugs in the visited set gave no false pass even alone on these cases: those that lose states end as unbalanced
accounts. One that takes a hash for a state would balance, and only a test on 400,000 states sees it.
