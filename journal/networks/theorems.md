# Lower bounds and refusals on a network

## The problem

Theorems N1 to N3 speak of two or three placements at once, and N3 of every set of writers too. Read literally that is 50,000³ cases at the limit, and still 10⁷ for each node of `ring-15`.
Their side conditions, such as a node that is correct in both placements, fail for the largest placements, so trying only those would miss cases.

## Families as integers

A family of sets of nodes is one integer, so "every placement that spares j" is one `and`, and reachability from the origin is worked out for all 65,536 sets of removed nodes at once.
The unions of two families, and a family's cheapest set, split it by one node at a time and remember the halves that they have seen. Symmetric faults have few different halves.
The bounds for one origin take 3 to 30 ms on the examples, and 40 ms with 6,885 placements. A test compares each theorem with its literal statement on random networks of up to seven nodes.
That test found the one bug: the reason for a network with no path at all had no nodes to name, and raised.

## Counting the nodes that hear from outside

N3's three sums, as first stated, are far from the best plans where a site is large. One writer outside a site can write to all of its nodes, and the sum charges
it for one message. The nodes of a site that hear nothing from outside are themselves a set to which N3 applies, so the others must be enough writers for them. That bounds the messages into a site by their receivers.

| Network | Three sums | With receivers | Best known plan |
|---|---|---|---|
| `pair-8` | 40 | 78 | 78 |
| `vendors-12` | 51 or 61 | 87 | 87 |
| The other five | 196 to 649 | the same | 284 to 798 on average |

So the plans for those two networks are optimal, and a search can stop when it finds one.

## Two sites and `uniform`

`outage:1@site,uniform` on two sites passed N1 to N4, though it is plainly impossible: each site must deliver alone, and can then be lost. A search would have run to its time limit on a request that an engineer is likely to make.
Theorem N5 is Theorem B for listed placements.

## A cut that holds the origin

N2 looks only at paths from the origin, so it passes a hub of two nodes with two spokes, where the origin has a link to everybody. With one liar the search found nothing there and ran out its time.
Each spoke must deliver while the hub's other node is silent, so a lying origin can tell the two spokes different values. Theorem N6 says that for any cut. A version with a different silent set
for each side would add nothing: if no single silent set separates the rest, two sides can be apart only when the three sets hold every node, and that is N1.

None of 480 random networks was ruled out by N6 alone, so it has a test of its own.

## Limits on delay

N4 allows the fastest path to the furthest node, though against liars a node must hear from several that have heard the origin. Most requests that got neither a plan nor a refusal lay between the two.
N8 and N9 ask who can be heard in time. Without a limit, N8 says what N1, N2 and N6 do.

| Network | N4 | N8 | Quickest known plan |
|---|---|---|---|
| `dual-hub-16`, its slowest origin | 21 | 50 | 50 |
| `mesh-12` | 12 | 24 | 24 |
| `ring-15` | 15 | 30 | 37 |

To attack them, the search was given a limit of 1 ms under the bound, with the theorems switched off, on 493 drawn networks of up to eight nodes where they say more than N4. It found nothing, and met the bound itself on 317.
Every protocol of a family of 8,200 for four nodes, and 3,200 for three, was checked under one liar, signed or not, or one uniform crash. On each of 64 tariffs the quickest that passed was never under the bound, and met it in 253 of the 256 cases.

The theorems need the fastest paths under each placement and each set of liars. With arrays over all of those they take 10 to 50 ms for an origin, and only a request with a limit, or that prefers speed, pays that.
What is left open is mostly the choice between two links in a row and three: the bound allows two, and for a small group on uneven links nobody knows whether that can be had.

## The smallest change

For missing links, it tries each single link, then all links between two sites. Failing those, it adds every missing link and takes away each that can be spared, which gives a minimal set but not always the smallest.
For faults, it tries up to 30 milder models, those with the fewest changes first. Each trial covers every origin that was asked for. The slowest refusal seen took 2.5 s, on `hard-ring-16`.
