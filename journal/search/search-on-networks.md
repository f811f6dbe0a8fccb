# The search on a real network

## The problem

A request can now describe sites, links and faults that take a whole site. A prototype had patched the per-node walk for that, with Bracha's protocol in a
committee as its start. It needed 28 CPU seconds to come within 5% of the best known price on `mesh-12-outage`, over 90 on `mesh-12`, 6 for any plan on `ring-15`, and
found one on `hard-ring-16` in one run of three. The aim was 5% on every example in 10 s on 32 cores, and a plan for the ring every time. **The second aim is met, and the first only
on the smaller networks.**

Figures below are geometric means of price over the best known, for one searcher, unless they say otherwise. Each has 4 to 8 seeds, on a machine whose load ran from 20 to 140, so
differences of under 10% mean little.

## Results

RESULTS

## One walk for both kinds of request

The walk takes a table of links, or none. With none it draws the same random numbers as before, and four searches of 900 steps gave the same finds at the same steps as release 0.5.0. Their CPU
times were 2.7, 2.5, 3.1 and 2.4 s, against 3.1, 2.8, 3.2 and 2.4. The exception is a seed whose signals share a lock, which is described below.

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
