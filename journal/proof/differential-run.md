# Making the differential run mean something

## The problem

Two checkers agree easily on protocols that are plainly wrong or plainly right. The cases must sit near the edge,
and the run must be cheap enough to repeat after each change to the checker.

## Choosing cases

Cases come from seeded walks that keep to verified protocols and try one or two edits at a time. I feared too few
passes and got too many.

| Walk | Verified |
|---|---|
| Follow every verified mutant | 68% of 5,264 |
| Follow those that save messages, and 15% of the others; more double edits | 59% of 5,225 |
| The same with shorter walks, one case for each key | 43% of 220,000 |

Many edits change nothing that matters, and the key removes those that change nothing at all. The walk is steered
by the re-checker alone. So a change to the checker cannot change the cases, and the cases and the re-checker's
answers can be kept in a file.

## Limits on states

With 2 million states a case, the checker took 143 CPU seconds on 3,090 cases and left 77 undecided. With 300,000
it took 28 s on 2,200 and left 83. Of 118 cases that passed 200,000 states, 90 used `next`. I chose the lower limit and
10% more cases. Undecided cases are reported and do not count toward the 200,000. That is a bias: the checker is
compared least where its spaces are largest.

## The literal search

At 5,000 states it confirmed 235 failures and no pass. I guessed that a higher limit would do, but the smallest
pass at n=4, with 9 messages, has 1,001,792 states, and 21 of 24 small passes were unfinished at 2 million. So one
walk in 25 has 2 or 3 nodes, counted apart, and a sample of the smallest cases at n=4 gets 3 million states.

## Results

The first full run had no disagreement. Both sides decided 208,281 cases with n from 4 to 16, the checker left 6,516
undecided, and the re-checker 2, which led to a change in its [encoding](recheck-encoding.md). It took 6,199 CPU
seconds on a busy machine. Near misses never have one node, empty sets or a group that is all faulty, so 12,000 random
protocols of that kind were compared too, with no disagreement, and the tests keep 600 like them.

## A third opinion

The Promela model accepts a faulty message only when a rule needs it. With received sets in the state, a prototype
measured over 1.3 billion states for Bracha at n=4; this model has 9,381. Counting nodes by local state would be smaller
still, but it does not cover `next`, and it is harder for an outsider to compare with the rules.

On 100 sampled near misses with up to 4 nodes and a step count, Spin agreed on 81 passes and 17 failures, and gave no
answer on 2 within 150 MB.
