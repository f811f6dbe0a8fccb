# The search on a real network

## The problem

A request can now describe sites, links and faults that take a whole site. A prototype had patched the per-node walk for that, with Bracha's protocol in a
committee as its start. It needed 28 CPU seconds to come within 5% of the best known price on `mesh-12-outage`, over 90 on `mesh-12`, 6 for any plan on `ring-15`, and
found one on `hard-ring-16` in one run of three. The aim was 5% on every example in 10 s on 32 cores, and a plan for the ring every time. **The second aim is met, and the first for
eight of the eleven known answers, one of them in only one run of two.**

Figures below are geometric means of price over the best known, for one searcher, unless they say otherwise. Each has 4 to 8 seeds, on a machine whose load ran from 20 to 140, so
differences of under 10% mean little.

## Results

`python -m benchmarks.search.networks known --seeds 1`: 32 searchers that share their finds four times a second, each with 9 CPU seconds. Prices are means over the origins, and the limit is the best known plans' worst
delay. *Threshold* is the best known protocol for the smallest threshold model that covers the faults. On the ring and the hubs, it and Bracha's need missing links, and are charged the cheapest route. Both checkers proved every plan.

| Network | Limit, ms | Bracha | Threshold | Best known | Found | First plans, s | Within 5%, s |
|---|---|---|---|---|---|---|---|
| `mesh-12-outage` | 47 | 4175 | 1718 | 522 | 563 | 0.25 | none |
| `mesh-12` | 66 | 4175 | 1718 | 666 | 777 | 0.25 | none |
| `mesh-12.fast` | 34 | 4175 | 1718 | 2324 | 981 | 0.25 | 0.25 |
| `ring-15` | 37 | 5642 | 1674 | 501 | 687 | 0.5 | none |
| `dual-hub-16` | 74 | 12606 | 2030 | 798 | 817 | 0.25 | 5 |
| `dual-hub-16.fast` | 50 | 12606 | 2030 | 814 | 841 | 1.75 | 2.5 |
| `mesh-12-outage.fast` | 34 | 4175 | 1718 | 599 | 622 | 0.25 | 4.5 |
| `hard-ring-16` |  |  |  |  | 493 | 0.25 | |
| `triangle-9` | 61 | 2508 | 573 | 284 | 284 | 0.25 | 0.5 |
| `triangle-9.fast` | 50 | 2508 | 573 | 285 | 285.7 | 0.25 | 0.75 |
| `pair-8` | 14 | 1411 | 249 | 78 | 78 | 0.25 | 0.25 |
| `vendors-12` | 16 | 2742 | 1122 | 87 | 87 | 0.25 | 0.25 |

`mesh-12-outage`, `mesh-12` and `ring-15` miss, by 8%, 17% and 37%. There was time for a second seed on only three: `mesh-12-outage` got 596, `dual-hub-16` 813, and
`mesh-12-outage.fast` 632, which is just outside 5%. From the origin `d1`, `hard-ring-16` got 766, where 523 is known. With one searcher for each of its four distinct origins, all had a plan within 0.5 s in six runs of six.

Drawn networks have no best known price, and the bound is weak where sites fail: the best known plans for the examples are 1.4 to 1.6 times theirs. I ran numbers 0 to 11 once while I worked, with 16 searchers of 2 s, and made one change for them: nodes that fail together
now count as far apart when the core grows. Numbers 12 to 23 were held out, and had 16 searchers of 8 s. Every origin of all 24 had a plan within 0.5 s. Vendor faults with a crash are the weakest case, partly because they have up to 16 distinct origins.

| Network | Sites | Faults | Bound | Found | First plans, s |
|---|---|---|---|---|---|
| 0, mesh | 3+2+4+3 | `byzantine:1,outage:1@site` | 325 | 609.2 | 0.25 |
| 1, ring | 4+4+4+3 | `byzantine:1,outage:1@site` | 420 | 955.9 | 0.25 |
| 2, hubs | 3+3+2+2 | `byzantine:2` | 364 | 472.9 | 0.25 |
| 3, vendors | 3+4+4 | `byzantine:1@vendor` | 116 | 127.1 | 0.25 |
| 4, mesh | 3+4+2+5 | `byzantine:1,crash:1` | 253 | 327.1 | 0.25 |
| 5, ring | 4+3+3+3 | `byzantine:1,outage:1@site` | 420 | 1387 | 0.25 |
| 6, hubs | 4+3+2+2 | `byzantine:1,crash:1` | 362 | 451.1 | 0.25 |
| 7, vendors | 3+5+4+2 | `byzantine:1@vendor,crash:1` | 211 | 1122 | 0.25 |
| 8, mesh | 3+3+4+3 | `byzantine:2` | 432 | 619 | 0.25 |
| 9, ring | 4+3+3+3+3 | `byzantine:1,crash:1` | 407 | 536.4 | 0.25 |
| 10, hubs | 4+4+4+2 | `byzantine:1` | 161 | 193.4 | 0.25 |
| 11, vendors | 4+4+4+4 | `byzantine:1,crash:1@vendor` | 296 | 650.4 | 0.25 |
| 12, mesh | 2+3+4+4 | `byzantine:1,crash:1@site` | 627 | 1027 | 0.25 |
| 13, ring | 5+5+3+3 | `byzantine:1` | 184 | 209.6 | 0.25 |
| 14, hubs | 5+3+3+3 | `outage:1@site,uniform` | 101 | 129.3 | 0.25 |
| 15, vendors | 4+5+2 | `byzantine:1@vendor` | 108 | 133.6 | 0.25 |
| 16, mesh | 5+2+3+3 | `byzantine:1,outage:1@site` | 350 | 582.5 | 0.25 |
| 17, ring | 5+3+3+3 | `byzantine:1,outage:1@site` | 650 | 1459 | 0.25 |
| 18, hubs | 5+4+3+2 | `byzantine:2` | 377 | 510 | 0.25 |
| 19, vendors | 2+2+4+3+4 | `byzantine:1@vendor,crash:1` | 465 | 1600 | 0.5 |
| 20, mesh | 3+2+5+5 | `byzantine:1,crash:1` | 202 | 300.3 | 0.25 |
| 21, ring | 3+5+4+3 | `byzantine:1,outage:1@site` | 517 | 1109 | 0.25 |
| 22, hubs | 4+4+3+2 | `byzantine:1,crash:1` | 271 | 342.7 | 0.25 |
| 23, vendors | 2+3+2+4 | `byzantine:1,crash:1@vendor` | 326 | 658.9 | 0.25 |

## One walk for both kinds of request

The walk takes a table of links, or none. With none it draws the same random numbers as before, and four searches of 900 steps gave the same finds at the same steps as release 0.5.0. In eight runs of each, side
by side, they took 12.3 to 13.8 CPU seconds, against 12.0 to 13.5. `benchmarks.search.sizes early` gave the same medians for all 11 requests. The exception is a seed whose signals share a lock, which is described below.

The prototype timed every edit that passed the pool under every set of silent nodes, and fined missing links. Here a gate simply cannot read over a missing link, and only 32 silent sets are timed for an edit.
The rest are timed for each anchor, and one that makes it late takes a lane, as an attack does.

## A start that is right by construction

Repairing a wrong start was the prototype's weak point. On a ring with outages, two rounds cannot be enough: a node beside the origin's site cannot tell "the next site is out and my neighbour is silent"
from "the origin's site crashed and my neighbour lies", and only in the first will the others follow it. A third signal, "I am sure that all will be ready", gets round that.

Every count can then be worked out. A set of ready nodes is *stuck* if it makes no further node ready. With a family of sets as one integer, all the stuck sets of a placement take 16 ANDs of 8 KB, and the least
safe count over any senders follows. A build takes 5 to 40 ms before thinning, and the checker has failed no flawless one.

| Change | Gain by itself |
|---|---|
| Three signals, with worked-out counts | `hard-ring-16`: a right net for all four distinct origins in every build |
| Drawing a floor for the quorums | `ring-15` from no right net to one in every run. The first node to choose had taken quorums so small that the others could have none |
| Thinning the start | After 6 s, `hard-ring-16` from 5.25 to 2.25, and `ring-15` from 2.50 to 1.80 |
| As few voters as will do | After 2.5 s, `mesh-12-outage` from 1.64 to 1.39, and `mesh-12` from 2.02 to 1.46 |
| The origin's broadcast counts as its word that it is ready, and its own site may stay out of the core | The meshes within 34 ms, from one run of eight to all eight. I made those at once with retrying late builds and cheaper messages for late lines |
| The core's order, its size, and whether outsiders overhear it | Nothing, in 240 runs. Picking voters at random was worse: 1.45 against 1.28 |

The outline of that start is Bracha's, with a round added. I tried to do without it: one signal a node, with just the messages that Theorem N3 asks for, which is what the best plans look like. In 24 runs the walk
repaired none.

## Dense nets sink

With thresholds, the probes find 93 to 98% of the flaws. Here there are 60 placements with a faulty origin and not 8, and a lying origin has a choice for each voter, so a dense net's proof takes up to 900,000
states against 1,500 for a cheap one. Between proofs the walk anchors on wrong nets, and loses its gains when it finds out. In a sample of 1,000 refutations, about 70% were runs in which exactly one node delivered.

| Way to find those sooner, on the two meshes | Before | After |
|---|---|---|
| A pool of 1,000 attacks | 2.51 | 2.40 |
| Probes that change all of a node's faulty messages at once | 2.51 | 2.16 |
| A hunt that adds help, node by node, while some node is still starved | 2.51 | 1.87 |
| A hunt that takes help away while a witness still delivers | | 2.59 |
| A hunt that adds help backwards from a witness (kept) | 2.59 | 1.97 |
| A value on deliveries that are no easier than they need be (kept) | 2.35 | 1.81 |
| The same for easy relays, or for hard sends | 1.81 | 1.98, 2.09 |
| Twelve short exact searches for each anchor (five are kept) | 2.00 | 1.59 |
| Proving the anchors, newest first, when a descent ends (kept) | 1.69 | 1.64 |

I expected taking help away to be best, since it ends at a least run for the witness. But the least runs nearly always reach everybody, and the flaws are the large runs that do not. I also expected the hunts to replace
the exact search. A flaw that it finds in 500 to 1,000 states often takes 100 hunts or more.

## What did not help

- **Sites as crowds,** by keeping the net symmetric under a rotation within each site: 2.05 and 2.12 on the meshes, against 1.44 and 1.65. Every message between sites then comes three times.
- **Tuning.** A regression over 70 constants in 300 runs from stored nets had no effect over 2.6 standard errors. Heat, unit, weights, kicks, tolls and the focus of repairs each moved the result by under 2% in 1.2 s.
  So I have no evidence for the six edits for networks, or for the tolls, one by one. They are kept because nothing spoke against them.
- **Sharing sooner.** Holding finds for 0.03 s in place of 0.25 s gave 1.29 against 1.26, for teams of eight.
- **A price on lateness, alone.** From starts that were late, 12 runs of 12 found nothing on the three tightest limits, so starts are now built within the limit where they can be. A late line now counts messages at a tenth until it is timely, and never anchors on a late net again.

## The roofline

| | The least that it could take at 3.4 GHz | Measured |
|---|---|---|
| An edit of a cheap net of 12 nodes, with its share of the rest | About 300 instructions, and for one edit in 15 a replay of 100 inputs (two values, two passes, 7 vector instructions each): 0.04 µs | 1.1 µs |
| An edit of a built net of 16 nodes | Half are replayed, on three blocks of 500 inputs: 1.5 µs | 13 to 19 µs |
| A state of the exact search | About ten gates of ten instructions: 0.01 µs | 0.3 to 0.5 µs |

The floors are estimates from instruction counts. In the first seconds the time goes to the exact search (34%), replays (23%), hunts (9%), rewiring (4%) and Python (under 10%). Keeping every block's last replay,
so that an edit of a delivery replays no signal, gave the same walk in 14% less time. I stopped there, 10 to 30 times above the floor, because prices fall slowly with time, and the changes to the start gave
more than a walk twice as fast would have.

## Records that came back wrong

`to_net` gave each signal a lock. Polishing often leaves one type sent to different nodes on different conditions, under one lock, and 42 of 132 stored records failed after the round trip. Joining such signals, in every
combination, mended about half of the small ones. So signals can now share a lock, in the text, the pool and the exact search, and one record fails, which needs more than seven signals at a node. Nine records of up to ten nodes
are still refuted once they are in a walk. In the one that I looked at, the walk took a relay to be floodable when two different liars would be needed; four others have more than four terms in a gate.

## What to try next

1. **Better starts,** since every large gain came from them. Anneal the wiring natively with the counts worked out, in place of one greedy pass. Let the origin tell only four or five nodes, as the best plans do: that needs
   quorums that reason about who told whom. `ring-15` still starts with 14 voters for that reason.
2. Failed-literal pruning in the exact search, whose bound on what can fire is weak until most gates are decided.
3. Re-fitting a node's counts from the pool after a message is dropped, where now a coin decides whether they follow.
4. A bound for a cut that holds the origin. If the origin and one other node separate the rest, a liar leaves no protocol, but no theorem says so, and the search runs out its time.
5. `polish` for plans.

The first of these became [the annealer](annealing-wirings.md).
