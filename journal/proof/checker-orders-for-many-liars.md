# Proofs with many liars, and of dense plans

## The problem

The checker took 18.8 CPU seconds for 20 finds with four or five liars, where the re-checker took 1.3. Plans for two liars and a site took it 1 to over 6 s each, so the search had to refuse them.

## What each change gave

All that was kept are choices of order, so none adds to the argument for a pass.

| Change | Before | After | Kept |
|---|---|---|---|
| Ceilings: a rule that must not hold caps the messages that the node's other rules can count (`benchmarks/alternatives/checker_ceilings.patch`) | 18,608 states, the geometric mean of the 20, with the next change | 18,046 | no |
| Rules in the order of the round in which they first hold | 69,393 states, and 18.8 s in all | 18,608, and 2.4 s | yes |
| Those rounds worked out for each receiver | 18,608 | 18,608 | no |
| A sweep that asks about relays first, on four plans for two liars and a site | 0.75, 1.5, over 1.5 and 0.36 s | 0.38, 0.10, 0.77 and 0.08 s | yes, if a sample favours it |
| That, and sweeping any plan with ten roles, on 24 plans | 10.6 s | 2.8 s | yes |
| Forwarders swept last, after the second wires of a type too, on one plan | 4 s | 0.09 s | yes |
| A built start relays that it is ready, where it took a lock, on three plans | over 5, 1.5 and 0.22 s | 0.22, 0.12 and 0.06 s | yes |
| A first guess at each step's merit, in the re-checker | 0.3 to 2.4 s | the same | no |

I had guessed that the re-checker was quicker because its bounds know of faulty messages, and built the ceilings first. Counting the checker's questions by kind showed that it asked none about those. Nearly all of
these finds' messages have one type, so the order by types was the order of the file, and it decided relays before the votes that cause them.

Relays first is up to 20 times slower on plans whose totality rests on the votes, so it is chosen by a sample. The order by rounds raised the states of 89 small records by a quarter, from 437 to 550, at 3 ms each.

## What is still slow

- One find for five liars at n=24, whose votes have two types and six roles, takes 4.8 million states and 9 s. No order was estimated at under 3.6 million. The sweep uses no symmetry, which such a find would need.
- Plans for 16 nodes with four liars, or two and a site, take each checker up to 3 s. Two older plans that the walk made from locked starts still take the checker about 4 s or more.
