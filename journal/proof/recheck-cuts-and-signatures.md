# The re-checker under cut links and the origin's signature

The re-checker was extended from the contract alone, without reading the checker's change.

## Cuts

A message between a cut pair may arrive or not, while both ends stay correct. The re-checker already had such senders: crashers. The only new thing is that
being *unsure* now depends on the receiver. So the branch and bound gets one set of sure senders for each node, and the encoding one literal for each set of pairs that are only ever cut together.

| Option | Why it lost or won |
|---|---|
| One wiring and one encoding for each distinct cut | Simplest, but the exported CNF must be one formula, and `cut:2` on 20 spans would build 211 of them. Not built |
| Drop the pairs with a faulty end from each cut, as the checker does | Every faulty node then changes the cut, so cuts tell all nodes apart and no class survives. Not built |
| Keep a whole cut for each placement, but count placements by the pairs of correct nodes | Chosen. Nodes of one site stay in one class, and the limit of 50,000 falls where the checker's does |

Classes are split by each node's set of cut partners, in every cut. Since a cut is symmetric, two nodes of one class then have the same partners, and a permutation within classes maps each cut to itself.
No placement is skipped for having a smaller cut than another, though that would be sound.

## What the comparison found

- The checker listed `cut:1,cut:1` as two terms that each take whole spans, so a span of two circuits never fell. The re-checker and the twin add the terms up. It showed in 37 of 1,000 drawn networks, and was fixed before any release.
- A wrong guess: that random near misses would catch every planted bug. A re-checker in which a cut link passes *nothing* survived 400 of them, since the uncut placement is listed too. It fails only where a link passes one message and loses the reply.
  `tests/recheck/test_cuts.py` has such a protocol, written for the purpose, and all three deciders find that one placement.

## Signatures

In a `signed` file liars offer the value 1 only if the origin is among them. That is one conjunct in the encoding, and one set (`forgers`) in the branch and bound. The proof's steps stand, because a node other than the origin
can still be called a liar. The 104 known answers agree, in both engines and in the exported CNF.
