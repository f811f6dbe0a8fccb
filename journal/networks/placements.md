# Which placements the checker tries on a network

## The problem

For thresholds the checker puts the faults on the first members of each role, and tries only placements that use every fault. The accounts counted placements by the
same two rules. On a network both rules lose violations, so a wrong plan would have passed with balanced accounts. Of the 96 known answers, 32 are such plans.

Every reduction in `check/` and its kernel was read for what it assumes of the faults. The docstring of [space.py](../../src/rbfoundry/check/space.py) has the result.
Besides those two rules, four things had to change:

- `uniform` was one flag for the whole space. With several fault models it belongs to a placement. The uniform placements now come first in the list, and the kernel is told how many there are.
- A state had room for `liars + crashes` faulty senders. It now has room for the largest placement.
- `steps` put its silent nodes on the first members of each role too.
- The replayer and `floodable` compared counts of faulty nodes.

One change was made and taken back. A trace of a wrong delivery leaves out the faulty nodes that it does not need, and part of a placement need not be one, so traces of plans first kept all of them.
But what is left is some liars and no crasher, which is a placement under every fault model.

## Skipping smaller placements

A placement can soundly be skipped if, for every two of its nodes that do not lie, some larger placement leaves both as they are. The guess was that this would save most of the work,
as it does for thresholds. These are the best of three runs of the search alone, in milliseconds, on one best known plan for each network:

| Network | Placements | Needed | All, order as sampled | Needed, as sampled | All, swept | Needed, swept |
|---|---|---|---|---|---|---|
| `pair-8` | 9 | 8 | 0.2 | 0.2 | 0.1 | 0.1 |
| `vendors-12` | 29 | 19 | 0.6 | 0.5 | 0.5 | 0.4 |
| `triangle-9` | 91 | 72 | 5.1 | 4.2 | 1.6 | 1.5 |
| `dual-hub-16` | 137 | 120 | 12.5 | 4.7 | 3.7 | 4.0 |
| `mesh-12` | 329 | 216 | 30.5 | 27.4 | 22.7 | 25.0 |
| `mesh-12-outage` | 209 | 180 | 58.2 | 9.4 | 6.6 | 6.2 |
| `ring-15` | 321 | 285 | 28.1 | 27.6 | 22.6 | 21.2 |

The rule skips 11% to 34% of the placements. The two large gains looked like its doing, but they come from the sample choosing the sweep for one list and not for the other. With the same order the gain
is within the noise. The rule is also the easiest to get wrong, since two of the seven traps are near misses of it, and the accounts would need a second copy. So the checker skips nothing.
A whole proof of one of these plans, with both checkers and all five costs, takes 10 to 140 ms.

The table shows room of another kind: the sample passes over the sweep on some plans where it is several times quicker. Its thresholds were left alone, because they decide the state counts of threshold protocols.

## Mirror images

Keeping one of the placements that a swap within a role turns into each other does matter: Bracha's protocol under `byzantine:5` on 16 nodes has 6,885 placements, and 11 are kept.

| How the accounts could know that none is missing | Why not, or why |
|---|---|
| Call the checker's function | It would agree with any bug. |
| Write the same choice of a representative twice | The two would have to pick the same one, so they would be copies. |
| Store the list of expanded placements, and test that it covers the rest | It changes the stored accounts, and grows with the placements. |
| Give the nodes of a class equal weights, and demand each different checksum once | Chosen. The accounts choose nothing and keep their format. |

The weights for thresholds are powers of one number, so their products collide whenever sums of exponents do. That is harmless in a sum, but not where different checksums are counted.
Listed placements take their weights from SHA-256. A collision would make a right plan inconclusive, and has a chance of about 10⁻¹⁰ at the limit of 50,000.

The accounts and the checker still read one list of the adversary's placements, and trust `Protocol.classes()`. The re-checker shares neither.
