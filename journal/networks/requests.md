# Requests on networks, in one scheduler and one ledger

## The problem

A threshold request has one problem, one front of messages against steps, and a catalog that can work out all it needs from a size and a few counts.
A request on a network has up to 16 origins, three costs, and a problem whose identity takes milliseconds to compute, or seconds at the limit of 50,000
placements. Every replica applies every command, and the coordinator loses the lead if its loop stands still for a quarter of a second. So neither may list
placements. Yet the ledger must not take a worker at its word about a plan, any more than about a protocol.

## What names a problem

The ledger named a problem by a string such as `byzantine:2+crash:3/07`, and fourteen lines took the family or the size out of it by offset. The string is
in stored keys, so it stays, as `Problem.id`. Code now passes the `Problem`, and one function parses an id. On a network the id is
`network-PROOF/TARIFF`, made of [the two digests](problem-value.md). It has the same shape, a family and a member. A family is the set of problems whose
results may serve each other: by resizing across sizes, or by pricing across tariffs.

Workers of 0.5.0 cannot read the new orders. Their polls had the same tag as today's, so they would have been given work and failed on it. The tag changed,
and `status` names them.

## A plan's verdict

The checker needs only the placements. The re-checker reads the network file and the ranks, on purpose, so that it shares no code with the checker.

| Option | Why, or why not |
|---|---|
| Store the placements alone, and write a network file from them for audits | The re-checker would then check the checker's reading of the faults against itself. `show` and `export` would have no names. |
| Store the file and the ranks beside the verdict | Chosen. The example files are 200 to 800 bytes. Admission demands that they give the verdict's placements, and a re-check counts only if it names the same ones. |
| Keep a failure under its canonical text, as for thresholds | That permutes the ranks, and the trace is then told in an order that the engineer never gave. Few plans fail in the ledger, so there is nothing to save. |

Two things were found on the way. Reading a verdict's JSON listed its placements, to validate them, and replicas read verdicts while they apply a check. It now
validates only their shape, and a test fails if applying or showing a check lists any. And a new last field changed the bytes of the rows that an old log writes
when it is replayed. `omit_defaults` does nothing for msgspec's positional records, so the field is left off by hand for threshold verdicts.

## One search for each distinct origin

A coordinator works out each origin's id, canonical order and lower bound before it saves the request, and the command carries them. A plan's ranks are stored
as places in that order. So nothing in the index has a name in it, and giving a plan to an alike origin, or to another group of the same design, is one look-up.
The eight example networks have 100 origins, and 15 distinct problems.

That work runs in other processes. A thread would hold the interpreter's lock for most of the time. The first version lost its result when the client hung up,
which it does after 3 s and at most 30 s, so a slow enough network could never have been saved. A repeated call now waits for the work under way.

| Option for the scheduler | Why, or why not |
|---|---|
| Generalise the threshold search's state over any costs | Most of its 470 lines are about resizing, following a smaller size, polish and live runs, and a request there has one problem. Every rule would have needed a branch, in code tuned by measurement. |
| A second scheduler | Two could not share workers fairly. |
| A second kind of search state, which gives claims, jobs and news to the same scheduler | Chosen. Shares, lanes, retries, leases and takeovers are the same code. A test gives a network and a size half of eight workers each. |

A request has a named phase in each of its problems, and is ready when it is ready in all. The ledger chooses the plans in the write that closes it, and refuses to
if the scheduler has not yet heard of a dispute.

## Limits

Limits are not part of a problem. Its index keeps every proven plan with its price, delay and sends, and a request takes the cheapest within its limits.
Effort is counted for each pair of limits on delay and sends, because those change what the search looks for, and a budget does not.

The first draft proved only plans within the budget. A request with too tight a budget would then use up the default effort and save nothing, and the next request
would be told at once that nothing was found. The best plan is now saved whatever the budget.

The first draft also proved one candidate at a time. A cheap find that was too large for the search's own check could hold that place for days, while a checked
plan waited behind it. The best checked find is now proved beside it.

The default effort is 8 s from 12 nodes up, to fit a target of 10 s, and below that goes by the square of the size. It was first 7 s at 16 nodes and 3.9 s at 12,
as in the table below, but prices at 12 nodes still fall by 10 to 20% between 4 and 8 s.

## A new tariff

A proof is stored under its text and key, and an index entry adds the order and the costs for one problem. For a new tariff, a worker prices the family's latest
128 plans, and offers the cheapest with no evidence. The ledger works out the key and the costs again with the checker's code, and the worker has them from the
re-checker's. If the two differ, the worker makes a whole proof, so that the ledger sees the disagreement and disputes the key.

The family's digest fixes the nodes only up to the symmetries of the placements, and under `byzantine:1` that is any order at all. The first version broke the tie by the
file's order. A recorded test then swapped two lines of a file, and the plans landed on other nodes, at up to 2.5 times the price. A plan is now also tried by its nodes' names,
and by a labelling in which prices count only by their order. An assignment is taken only if it gives the key that was proved.

Proving again would have been simpler, at about 0.1 s a plan. But a plan that needed shards would need them again for each change of price.

The same job tries each covering threshold protocol in each origin's rotation. It tries every proven one and not only the front, since fewer messages need not
mean a lower price. This is why every request on a network passes through a worker, even a repeated one, which took 0.4 s from the command line.

## What was measured

On six workers of a loaded machine, from an empty ledger, with the search as it was that day:

| Network | Distinct plans | Seconds | Mean price | Best known |
|---|---|---|---|---|
| `pair-8` | 1 | 0.9 | 78, optimal | 78 |
| `vendors-12` | 2 | 1.1 | 87, optimal | 87 |
| `triangle-9` | 3 | 3.1 | 289.7 | 283.7 |
| `mesh-12` | 1 | 5.3 | 1,294 | 666 |
| `mesh-12-outage` | 1 | 5.5 | 919 | 522 |
| `dual-hub-16` | 2 | 10.6 | 935 | 798 |
| `hard-ring-16` | 4 | 16.9 | 3,051 | |
| `ring-15` | none | 26.0 | | 501 |

The searcher by itself did no better on `mesh-12` and `ring-15`, so those gaps were not the cluster's.

Eighty requests on drawn networks of 4 to 8 nodes, thirty at a time, made over 100 searches for six workers. The ledger's leader was killed four times and the
active coordinator once. All ended within 17 s, and each plan was proved again outside the cluster with the same key and costs.

## Not built

**Live runs.** A threshold winner is run before its request closes, and the run is kept under its key. For plans the key is not enough, because a run opens only
the links that exist and adds their delays. One run should cover a whole answer: it would be a stored job named by the problems and plans in it, which broadcasts from
every origin on one set of processes. Its result would go under each plan's key, a violation would dispute the key of the origin concerned, and the request would
wait in a further phase, with its plans fixed so that a cheaper find does not start another run. Until then an answer says that its plans have not been run.

**Lost finds.** A threshold search records the cost of each unproven find, and searches again if the text is lost with both its worker and the coordinator. A search
on a network proves its best find every second instead, so such a loss costs about a second of progress.

**Idle work.** Idle workers do not improve plans or shorten their texts, and the atlas's pages do not list them.

## Repeats, and the first request

A repeated question took 0.2 to 0.9 s, because workers priced the atlas again for each of its origins. That can find something only if a protocol of its size or a plan for its placements has been proved since.
The ledger now keeps a digest of those with each answered question, and closes a repeat in the write that saves it. Skipping the pricing always would be simpler, but an answer could then be dearer than a covering protocol.

A coordinator's first question on a network waited about 0.3 s for a process to start. While no request is open, a small network is now prepared on a thread.
