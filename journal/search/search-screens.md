# Screens that make up their own attacks

## The problem

The prototype needed about 70,000 tries for a first correct protocol and 13,000 more to reach a tight budget, and full
checks were its cost. Our checker turned out fast, but a candidate still pays 1 to 2 ms of Python for its canonical
key, cost, trace and replay. That is 500 to 1,000 candidates a second. The search wanted a hundred times as many.

## The options

| Option | What it is | Outcome |
|---|---|---|
| Check everything | Only the cost and the fault-free run come before the checker | Kept as the `no screens` ablation |
| Replay old counterexamples | A move-to-front library of attacks, generalised from the checker's traces | Kept as the `no probes` ablation, and as one layer of the product |
| Make up an attack | A greedy probe builds a quorum-intersection attack for this very candidate | Chosen |

[The ablations](search-policy.md#what-each-part-is-worth) have the times of all three. The library alone helps less than I expected. An
attack names ranks and types, and a population of 512 has nearly as many layouts, so it probably catches only close relatives.

The probe has no such trouble. For one placement of the faults and one witness it gives every faulty link to the witness's
value, removes senders from rules for as long as the witness still delivers, lets the other value take every lock that is
left, and opens only the faulty links that the remaining sends need. Each step is a fixed point over bit masks. If a correct
node has not delivered by then, that is a real run. Against the checker, on the known answers that fit a row and are not
floodable, as pruned:

| | Screens pass | Screens drop |
|---|---|---|
| Checker verifies | 444 | 0 |
| Checker fails | 2 | 465 |

The first version passed 10 wrong ones. It spared the lock of a node that relays the watched value, but such a node can
send the other value first.

## Screening less

With probes in place, a generation of 512 still took 4 to 45 ms, because a *correct* child survives every placement and
costs many times what a wrong one does, and most correct children were thrown away straight after. So children are
now costed first and attacked cheapest first, until six have passed. That came together with a change from 512
independent chains to a few parents. Mean CPU seconds to an answer on a busy machine, screens only, capped at 3 s:

| Request | Every child screened (10 seeds) | Cheapest first (20 seeds) |
|---|---|---|
| n=7 `byzantine:2` 66 | 1.22 | 0.24 |
| n=16 `byzantine:2` 120 | 1.05 | 0.20 |
| n=16 `crash:3` 60 | 2.37 | 0.69 |
| Microseconds a candidate | 8 to 64 | 6 to 7 |

## The order of the trials is the score

A failing candidate's only score is how many trials it passed. With integrity and validity first, the climb filled up with
"deliver what the origin says", which passes both and leads nowhere. Seconds to a first correct candidate, `byzantine:2`, 40 seeds:

| Order | n=7 | n=10 | n=16 |
|---|---|---|---|
| Integrity, validity, totality | 0.64 | 0.31 | 0.21 |
| Integrity, validity, totality against one crash, one liar, then all | 0.16 | 0.14 | 0.09 |
| All three against one liar, then against all | 0.14 | 0.10 | 0.07 |
| **Integrity, totality against one liar, validity, totality** | 0.11 | 0.09 | 0.05 |

## What went wrong

- **A search finds a screen's blind spots.** At n=16 with 5 liars, nearly every climb ended on a wrong candidate that six rounds
  of probes had missed. The checker failed it, and the climb was thrown away: 2 of 4 runs found nothing in 6 s. Sixty
  rounds caught all 10 such candidates that I looked at, so the probe was unlucky and not blind. Now a climb goes on until the checker accepts its
  result, and attacks that took many rounds join the library. The same four runs took 0.8 to 2.2 s.
- **Rings have no symmetry.** At n=32 with 6 crashes, costing one ring held a slice for 9 s. The placements are now counted first.
- **Doubting a stuck leader** with 24 more rounds of probes gained nothing (0.46 s either way at n=7), and was removed.

What is left is flat: about half the time is native and half is numpy and Python, and no function takes more than a fifth.
