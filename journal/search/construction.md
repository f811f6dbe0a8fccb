# A plan wherever the links allow one

## The problem

The search on networks missed plans that exist. Five substations of three on a ring got nothing for "three crash, or two lie", although six separate paths join any two nodes.
Against two liars, a limit of two links got nothing, although a protocol in the README fits.

To see what else was missing, `benchmarks/topologies.py` draws rings, chains with cellular backup, dual hubs, partial meshes and LANs. On its first 200 draws the old search, with 8 CPU seconds
for each origin, left 12 unanswered, and 69 were `impossible`. Three of the 12 were rings with no limit, and four were LANs with a limit of two links. The other five had tight limits on uneven networks.

Every earlier start needs voters that hear each other, with at most one forwarder between two of them.

## Options for voters that lack links

| Option | Verdict |
|---|---|
| Dolev's flooding, with the path in each message | A file has 16 types, and a type is all that a message can say. |
| One type for each voter, counted over all paths | Eight voters would need 16 types for votes and readiness alone. A sketch of it for the ring of five was not proved in 45 s. |
| Merge connected nodes until the rest are all linked, and run a threshold protocol on them | It fits the rings, which have a complete minor of nine. Not built: the icosahedron survives two liars and has no such minor of five, and a dual hub of nine nodes has no node to merge. |
| Forwarders that say "I heard k of these" | Fewer signals, but a liar can take the lock of a low count first, so that a correct vote is lost. Not built. |
| Learn each count from cases, and add a path only where some case needs it | Chosen. [The manual](../../docs/internals/construction.md) describes it. |

I expected the proofs to be the obstacle. They were not: the first plan for the ring of five, with 21 forwarders, took both checkers 0.5 s. A forwarder of one signal leaves the checker almost nothing to decide.
What matters is whether the checker can sweep the plan. With up to 64 signals it takes 711 states, and with 65 it takes 200,000 or more. The limit of 32 sets of senders at a node was
as often the one that bit. Trying a node's earlier sets first cut those from 49 to 37 on that ring. The re-checker took under 0.3 s on either side of the limits.

## What made circuits smaller

Each figure is the mean number of signals over six tries.

| Change | Ring of five | Icosahedron, two liars | 4-cube, a liar and a crash | Ring of eight pairs, the same |
|---|---|---|---|---|
| Bring the deciding node more signals where a path exists, and cure stalls only otherwise | 68 | 91 | 81 | 90 |
| Always cure stalls | 68 | 68 | 67 | 70 |
| That, with earlier sets tried first, and a node's load counted by stage | 64 | 70 | 67 | 74 |
| That, and paths weighed by the stuck runs that they serve | 68 | 67 | 69 | 72 |
| That, with the easiest of eight stuck runs first in place of the hardest of three | 70 | 72 | 68 | 80 |

So only the choice to cure mattered. A larger core needs fewer forwarders but doubles the cases with each node, so the tries vary its size. Letting minorities win a vote gained nothing, and went.

## Holes that drawn networks showed

On 1,200 drawn networks of up to nine nodes that passed the theorems, the first version was stuck on 20.

- Nine mixed uniform and other models, and the walks had plans. A crasher whose delivery does not count may deliver early, so some tries now treat it as a liar.
- Eleven had no plan. Theorem N3 rules them out, but was tried only on single nodes and sites. It is now tried on every set that can be held.
- Two more turned up among signed requests, where the walks let a node that delivers restart the broadcast. Some tries now do that too.

After that, one of 4,000 was left, which is signed and uniform. Neither a plan nor a theorem is known for it.

## Thinning

Leaving out a trigger or a message was first tried on the whole circuit, in batches. That took 4 s on the ring of five, and 10 to 30 s under a limit on delay, so generous limits got no plan.
A quick test at the node saved little, since at the end of a run every node has heard enough from those that it told. Playing the runs once without the signal gives what its node can hear
first, and every omission is then decided at that node alone. That takes 0.2 s, for a price that is up to 6% higher.

## Threshold protocols

The search without a network finds a protocol of two steps in 20 ms, at every size that was tried, so it now runs inside the search on a network. A descent over exchanges of two nodes chooses the ranks.
On ten cloud regions, eight descents from random ranks ended at the same delay for each of three origins.

| Request | Before | Now |
|---|---|---|
| 16 nodes, two liars, a limit of two links | none | 120 after 0.4 s, and the record of 111 after 2.7 s |
| LAN of 16, three crash or two lie, 6 s | 120 | 110 |
| LAN of 10, the same | 90 | 85 |
| LAN of 13, three liars | 127 | 127 |

With `--prefer fastest` and three workers, Dallas, Frankfurt and Sydney each get the 69-message record in the best ranks that were seen. From Dallas that is 723 at 222 ms, against 738 at 257 ms in the file's order.

The two new searches first started after 60 steps without a plan. Their dear first plans then took time from the annealer and became its starts, and two example requests with tight limits cost 2,104 and 3,507
after 3 s, in place of 880 and 838. They now wait for 600 steps, by which time the examples nearly always have a plan.

## Fresh draws

`python -m benchmarks.topologies 10000 10199` was run once, after the tuning, on a loaded machine. Each origin has 20 CPU seconds.

| Search | Found | Impossible | Neither |
|---|---|---|---|
| Before | 117 | 68 | 15 |
| Now | 124 | 72 | 4 |
| Now, with `--signed` | 124 | 72 | 4 |

All 149 requests without a limit on delay were answered. Unsigned, no first plan took over 6.7 CPU seconds, and no proof over 6.1. The four misses have limits of 1 to 1.9 times their bounds.
With 150 seconds, three still got nothing. The fourth, number 10173, got a candidate that was not proved within minutes, so it may have a plan.

Draws 20000 to 20199, on 7839876b, gave 135 found, 61 impossible and 4 neither. With 150 seconds three still got nothing. The fourth, 20003, has no limit on delay, and gave no verdict within eight minutes.

Networks in which every node has just six links are the hardest for "three crash, or two lie". A cube of eight sites of two gets its first candidate after 12 s, and such a proof has taken over a minute.
The circulant graphs of 13 and 16 nodes that were tried get nothing, since their circuits pass 512 rules or 100 forwarders.

## The plans that were still missed

| Miss | Cause | Now |
|---|---|---|
| Draw 20003; the circulants of 13 to 15 nodes; the cube's slow proof | A plan was built, but was just too large for the checker's sweep | [The sweep is twice as wide](../proof/checker-sweep.md#twice-as-wide). They take 5 to 12 CPU seconds to find, and mostly under 5 to prove. The re-checker needs 20 to 40 s for some of 16 nodes |
| Draw 10173, which has a cut and a limit on delay | Forwarders were added to make a plan possible, never to make it quick. About 1% of the runs were late, or fewer | With shortcuts, 9 tries of 12 succeed, against none of 14. Taking the best of 20 sets of voters by their delays gave 13 of 13, against 7 of 10 |
| A bipartite network of 14 with a limit on delay | For each new trigger, a node went through all the cases that it could not learn again | They are skipped until it hears more. One try fell from 30 s to 2 |
| A limit of 13 sends on a hypercube of 16 | Nothing heeded that limit | Thinning the busiest senders first lowered the most sends from 15.8 to 15.3 in the mean, and spreading forwarders then to 14.9. On two such networks 5 searches of 6 now meet 13. The original network was not kept, so these are like ones |

Trying 30 threats for each path in place of 5 saves about 6 signals on the largest circuits. Choosing the most compact voters saved none, and caching what arrives past a cut saved no time.

Three sets of 200 fresh draws ran on a busy machine, with the library, one searcher and 20 CPU seconds an origin.

| Draws | Commit | Found | Impossible | Neither |
|---|---|---|---|---|
| 40000 to 40199 | Just before 2a4eef9c | 116 | 78 | 6 |
| 50000 to 50199 | 2a4eef9c | 115 | 80 | 5 |
| 60000 to 60199 | d562a55b | 125 | 71 | 4 |

Every miss has a limit on delay. Each was searched again with another seed, for over 20 s by the search that still had the walk, and all but one for 45 to 100 s by the new one. That found plans for draw 40181, whose voters must include a far site.
So when tries are quick, half of them now take the sites in a random order, and shortcuts take the quickest path. It was then found in 7 to 13 s from each of three seeds, and the third set was drawn after that change.
Each of the other 14 misses has an origin for which no plan is known.

The voters that seem quickest are the wrong ones for one origin of draw 10173, so every other try ignores that estimate. With the benchmark's seed that origin still needs 25 s, and the other six need 10 to 14. A default request with four workers got all seven, in two minutes with their proofs.

Of 105 requests on wheels, ladders, tori, circulants, bipartite graphs, tiers and random graphs, 67 were found and 33 were impossible. The five misses are the bipartite network above, two others with limits on delay, and the following two.
Some circulants of 16 nodes are missed in most searches. With gaps 1, 2 and 3 the circuits have about 127 signals and 526 rules, where a file has 512, and one try in three fits. One network of 13 with 16,000 placements needs 22 CPU seconds for its first try.

## What did not work

Plans under dense faults with cuts are still dear. These are single runs of 6 CPU seconds, on sites with a fibre between every two.

| Sites | Faults | Without a cut | Bound with `cut:1` | The search | The best construction | The same on fewer links |
|---|---|---|---|---|---|---|
| 5 of 2 | Two liars | 432 | 549 | 1,014 | 1,550 | 1,658 |
| 4 of 3 | A liar and a site | 323 | 352 | 2,026 | 1,964 | 1,667 |
| 4 of 3 | Three crash, or two lie | 726 | 682 | 1,750, after 6.7 s | 2,422 | 3,185 |
| 5 of 3 | A liar and a site | 367 | 448 | 1,476, and 745 after 9 s | 1,780 | 1,862 |

Three stages in which the whole core must become ready are dear however they are routed. Seeding the search with the plan for no cut gained nothing, and neither did giving the annealer 95% of the time.
It reaches wirings at 866 and 1,465 on the second and third rows, but does not remove their last flaws. That is where to look next. Signed requests suffer less: they cost 687, 508, 1,750 and 428.
