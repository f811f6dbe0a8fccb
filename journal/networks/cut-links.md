# Routed paths and cut links

## The problem

A link failed only if one of its ends did, and the manual said to list a routed path as a link. So a hub with two spurs was `verified` against the loss of
any site, although losing the hub cuts the path between the spurs. Nobody could ask to survive a cut fibre either.

The file gains `via` and `circuits`, a fault model gains `cut:K`, and a placement gains a set of cut pairs. The contract for this had never been
model-checked. The checker and the re-checker were extended apart, each from the contract alone.

## Holes in the contract, and how each was mended

| The contract left open | Decision | Why |
|---|---|---|
| Which span a pair depends on, if several entries name it | The last entry's | That entry gives the pair its link. A warning says so when two entries join the same two sites. |
| Whether an exception for some nodes is another fibre | It must say, or is refused | At first it always was one. Marking one node as slower then dropped a route's `via`, or made two fibres of one, and `impossible` became `found`. An exception to a span is refused only under a `cut` term, so that older files keep working. |
| Which span a route takes, if several join two sites | It depends on all | The file does not say, and any other choice could promise too much. |
| Whether an entry that is written twice is two fibres | One | Two would turn a slip into redundancy. |
| Whether `crash:1@site` on a whole site may also leave its routes up | Both are placements | Then the placements that cut nothing are exactly the old ones, so every lower bound carries over, and a trace that needs no final state needs no cut. |
| A cut pair with a faulty end | It is dropped | No message to or from a faulty node need arrive anyway. Keeping it would give one adversary several keys. |
| A site with no nodes in a unit of another domain | Refused | Only a term over `@site` takes routers, so the unit would mean nothing. |
| `cut:1,cut:1` and a span of two circuits | The terms add up first | Our first version applied them one by one, and so never took that span down. The differential run found it, as the only difference in 1,000 drawn networks. |
| Unconnected correct nodes when the origin is faulty in that placement | Still impossible | Theorem N7. One step changes at most one side, and totality ties the sides together. |
| One pair with two entries that do not have "the same two ends" | Refused too, if the later one crosses or covers the earlier and promises more | A table with a row for each direction may name a site one way and a node the other. A later `absent`, and a narrower exception, stay legal. |
| Stored files that list a link twice | Still read, with the last entry winning | Ledgers and rollouts hold them. Only a file that a user gives is refused. |

## The checker

| Option | Verdict |
|---|---|
| A crasher that relays for each cut pair, in an unchanged kernel | Not built. Each placement would be another protocol, so shards and accounts would need a space each, and a cut between two sites of three needs 18 more nodes. |
| Count an end of the pair as a crasher | Wrong. The end must still deliver, and its other messages must arrive. |
| A set of unsure senders for each receiver | Chosen. The kernel already counted faulty messages by channel for each receiver, so only the set changed. It took 31 more lines of C. |

Bundles are signed over their JSON as it is encoded again on loading. Two more fields on the type of a term would have changed those bytes and broken every signed
bundle, with no test failing. So a term that can cut is a type of its own, and a certificate's layout leaves out what it does not have.

Near misses from textbook protocols seldom had liars and passed: 26 of 4,763. So the fine points came from edits of plans that the search had found, 21,856 in all.
They caught 11 of the 13 bugs planted in the kernel's reduced stages. One of the others needs a liar and a cut sender on one channel, with the liar of the higher rank, and a
crashing origin. Another 5,261 cases with liars and crashes together missed it too, so its fine point was written by hand, as was one in which a cut link carries one message and loses the next.

## The search

The walk and the annealer over wirings take the cut pairs in their attacks and clocks. Against crashes alone, the first plan is a flood.
The C that this and the checker added was paid for by giving the three searches one header for lanes and clocks.

The table has one search of one origin on one core, for 10 to 25 s, on a loaded machine. A *mesh* has a fibre between every two sites.

| Network | Faults | Bound | Walk and annealer | With built starts that know the cuts |
|---|---|---|---|---|
| Ring, 8 sites of 2 | `crash:1,cut:1` | 315 | 315 | not run |
| Ring, 5 of 3 | `byzantine:1,cut:1` | 308 | 348 | 358 |
| The same, with routes to the next site but one | `byzantine:1,outage:1@site` | 308 | 521 | 512 |
| Two hubs of 3 and five spurs of 2, with routes | `byzantine:1,outage:1@site` | 535 | 726 | 757 |
| Mesh, 3 of 3 | `byzantine:1,cut:1` | 191 | 192 | not run |
| Mesh, 5 of 2 | `byzantine:2,cut:1` | 735 | none proved in time | 1,390 |
| Mesh, 4 of 3 | `byzantine:1,outage:1@site,cut:1` | 431 | none | 2,514 |
| Mesh, 4 of 3 | `byzantine:2,cut:1` or `crash:3,cut:1` | 840 | none | 2,099 |
| Mesh, 5 of 3 | `byzantine:1,outage:1@site,cut:1` | 596 | none | 2,136 |

So the builder had to know the cuts. Its counts are now worked out on what each node is sure to hear, and all 24 starts that it built on eight networks were right.
Under dense faults with cuts, though, the searches hardly improve on a built start, and its price is two to seven times the bound. That is the open gap. Two ways to close it lost:

| Try | Result |
|---|---|
| Committees with a cut in each case, which took 22 lines of C | Four of six dense networks gave no start in dozens of tries, since a member that is cut from a site seldom hears a quorum. The other two gained 17% and 30%, but elsewhere the tries held up the first plan. Committees now sit out under cuts. |
| Eight times as many tries at thinning a built start | At most 12% cheaper, and often no cheaper, for two to three times as long |

Through `rbfoundry search` with five workers and the default time, 14 requests on rings, dual hubs, a chain with cellular links and meshes of 7 to 16 nodes were each `found`
and confirmed by a live run. On a loaded machine they took 3 to 26 s, and 54 and 57 s for the two meshes under two liars or three crashes, each with a cut.

## Controllers

A linked pair used only its link, so with the link cut it had no statuses, and could neither confirm nor catch up. Now a link that the models can cut is the first of the
pair's routes, and the placements that cut are among the suspects when routes fail. Quorums are unchanged, since both ends stay correct.

That first hung live runs, in two of six seeds on a dual hub. A live run has no timeouts, and keeps a dead node's port open, so a dial through a dead relay never ended.
Real controllers give such a dial up after ten seconds. A live run's nodes therefore use only their links.
