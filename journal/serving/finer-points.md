# Finer points of the interfaces

The manual had grown to a size at which a new user could not follow it, mostly because it described every case of every mechanism. It now gives what a user must do or can rely on.
This entry keeps the cases that matter only to someone who changes those mechanisms. Here a *liar* is a Byzantine node, the *atlas* is the protocol store, and a *tariff* is a network's link costs.

## When the client repeats a call

| Case | What the client does |
|---|---|
| A refused connection, a 503, or 3 s of silence | It moves to the other coordinator |
| A 408, 421, 425, 502 to 599, or a proxy's 429 or 500, or its 403 or 404 once a call has been served | It tries again, after any `Retry-After` |
| An error while submitted work may be open | A note on the error names its id |
| The reply to a call that submits or waits is 0.2 s late | It asks the other as well, and takes the first reply |
| `patience` seconds have passed (120 by default) | It raises `api.Unavailable`. The call may have taken effect, and repeating it with the same id is safe |
| `patience` is under 3 s for each coordinator | It still tries each once |
| No `patience` is given, no login is saved, and the addresses have only ever refused connections | It assumes that they are mistyped, and gives up after 10 s |
| A long `wait` | It makes calls of 2 s, so a frozen coordinator is noticed |
| An address whose certificate is not trusted | It uses the others, and raises `InputError` if there is none |
| A 429, while an earlier attempt of the call got no answer | It raises `Unavailable` with the id, since that attempt may yet be saved. After `Overloaded` nothing is saved |

## The facts of an answer

| Fact | How it is worked out |
|---|---|
| Whether a controller can deliver alone and then die | "Can" is shown by running the origin and one more node cut off from the rest. If that shows nothing, the answer says that the proof does not rule it out. `crash:C,uniform` does |
| The most messages that healthy controllers send under faults | Exact for crashes. With liars it is an upper bound: every rule is taken to fire, and a `relay` once for each value that could be relayed |
| The busiest controller's load | Counted in a broadcast with no faults |
| Links and roles | Every controller needs a link to every other, and serves in every role |

## Offered files and the history of a search

On a network, files are not resized, and `f` is the most faulty nodes of any placement. One with `--ranks a1,a2,...` in a comment is tried in those ranks, and any other from every origin: with rotating ranks, and with the other nodes in the file's order.
There, `--from` also takes a saved answer, whose plans are [kept](../../docs/networks.md#searching-for-plans) unless others are clearly better.

On a network, a gain has the figures that the answer would have had then: it counts installed plans that are kept, and leaves out origins with no plan within the limits.
It follows what you prefer, so with `fastest` or `simplest` the messages may rise. On a network it shows the plans' mean price and worst delay, once every origin has a plan.

An offered file that is `proven` or `failed` reads `undecided` while its verdict is disputed or withdrawn, or awaits a new proof. What the cluster later makes from an offered protocol is not marked `offered`.
A candidate that still waited for its proof must be found again if its worker restarts. Without a network, an answer's `warnings` name a file that was only checked, if it would be cheaper.

## What a request on a network starts from

A request starts from what the cluster has proved already. Plans for the same placements under another tariff are priced again, and need no new proof. So
`--time 0` answers a change of tariff at once, with the plan that you prefer, though a search may find better. After a restore or a withdrawal, it waits for that plan's new proof. A plan's nodes are matched to those of the new network in three ways: by its nodes' names, by which
links are dearer than which, and by the placements alone. Another assignment of the nodes may be cheaper, and only a search looks for it. Threshold protocols of that size whose model covers the placements, which none does if a link can be cut, are tried
too, with rotating ranks. If enough nodes have links to all the rest, the search also looks for such protocols itself, and chooses their ranks. Where no link is missing, no plan is dearer than such a protocol that was in the atlas when the request arrived and keeps the limits.
If the pricing or a proof had to be given up, the request's `warnings` say so.

The same plans on the same nodes and links get only one live run. A request with `uniform` and no crashes that an earlier release took reads `none-found`, with the refusal as its reason.
Toward the limit on listing placements, a term takes its count times the nodes in all its units and the sites that routes pass through, and one more for each unit or span. A check's `delay` is null if working it out reached `--time`.

## How a fleet's time is shared

Those whose protocol is not yet optimal are searched for 48 s in all, or for `--time`, and most of that time goes to the small sizes whose protocols can be resized for larger groups. A group for which nothing fits is `none-found` if its search had most of a core for that time, and `unfinished` otherwise. On a network each kind of origin is due that time, so with fewer cores than kinds such a group takes longer. Each search gets at least a quarter of a CPU-second, and proofs and live runs take their own time.

## Paths between members without a link

When a route fails, the pair tries others until one works. It prefers routes that avoid the members who could have caused the failure, and those who may fail together with them. A relay that stops is noticed at once, and one that
falls silent after ten seconds. A pair also gives a route up if the peer is not `up` for ten seconds while neighbours are. It dials its own link, if it has one, on each heartbeat, and tries the cheapest route again after ten minutes.
If every failure was noticed within five seconds, it moves sooner to the cheapest route that is not suspect. Routes that refused to connect while the peer was away then get another try.

While a change is under way, a member tries the running epoch's links and routes first, and then the coming one's.
A real broadcast takes fewer bytes than a report says, because a member leaves the payload out of its message to a peer that has already sent it one about that broadcast.

## A controller's folder and input

An empty folder is taken for a new member's if as many members as must answer after a start, have answered, and none has heard of its name. Under crash faults alone, it already sends when those are a quorum and more than may fail.
So a new group works before all its members are installed. Give `--first-start`, or `first_start=True` inside a program, if a bare quorum must work where that table asks for more, such as one member of a pair, or four of six under `byzantine:1,crash:1`.

A folder counts as a copy after it has moved to another file system. A backup that is written into the same files with its times looks like a disk image, unless the member has started since it was made.
A start reads all of a copy first, and sets it aside if it is damaged.

Lines that an urgent one overtakes on standard input are accepted beyond the window, up to three quarters of the group's share, so that the answers stay in order.
An address that was edited in `group.json` for a removed peer holds until the member restarts. An upgrade gives versions to broadcasts from before 0.4.0, which had none.

## Rollouts

| The page has | Which is |
|---|---|
| A drawing | The sites with their controllers, and the messages of the dearest origin's plan on the links. Beside it, who sends to whom. A group with no network has none |
| What it survives and assumes | In plain words, with any reliance on the origin's signature |
| Proposed and installed | The mean price and the worst delay of each, at today's figures and under the proposed faults. Without a network, messages and steps. The installed one names the faults that it was proved for |
| Bracha's | The same for the textbook protocol, with thresholds for the most controllers that may fail. Those with no link talk along their cheapest route, and the page then says that this route must not fail |
| The next stronger faults | One more of the worst kind that the group has: liars, crashes, lost sites or cuts, in that order. If they cannot be met as things are, the page has the [cheapest proven changes](../../docs/study.md#advice) |

A locked signing key is in OpenSSH's format, with 64 rounds of bcrypt. The other keys are encrypted with ChaCha20-Poly1305 under a key derived from it, so they are lost with it. Each run that signs locks any that it finds bare, as after a restore.
Earlier epochs are never rewritten, except to lock or unlock their keys. A group is `blocked` if it would take an address that a blocked or unlisted group still has.

Certificates give the members' names, addresses and public keys, and the fault model. A controller shows them only to a caller that has proved a key which one of them names, a replaced one included.
So after a lost status key, a rollout that is out of date is `blocked` because its controllers claim an epoch that it lacks.

Only a signed epoch makes a rollout count as stale, and never a controller's unsigned claim.

## Draining

When `up` is given fewer workers, it waits up to a minute for the surplus ones, unless they hold a check or a shard. A draining worker hosts a shard of its own check, which goes back to the queue if it needs more hosts while all workers drain.
New workers take the places of drained ones first, and then of absent ones.

## The console

| Page | What it shows |
|---|---|
| Requests | A form for a new request, and the requests, newest first. Filter them by engineer, label, id, size or outcome |
| Studies | Open a workbook or a network file, and [compare variants](../../docs/study.md#the-api-and-the-console) by rent, price and delay, with advice for groups that cannot be served |
| Atlas | An index of what the search has found, which you can filter by fault model or size. Each set of fault models has a page with the front, the [lower bound](../../docs/bounds.md), the gap and the effort spent, as a table and a plot. Networks follow, each under its first label, with its plans' prices, delays and sends |
| A request | Progress as it happens; messages against steps, with the budget, the textbook protocols and the proven lower bound; each protocol in plain words, with what is easy to miss, its evidence, what is proven and what is assumed, and a link that saves it as a file. "Edit and ask again" starts a new request from it. A notice appears when a cheaper protocol becomes known, or one of its own is disputed or withdrawn |
| A key | Everything saved about one protocol, and a link that saves it as a file. Reach it from an answer, or from "Find a key". Likely slips come first, such as a rule for which nodes refuse it. Plans from several origins and networks can share a key: a link in a table of prices opens that very plan, and a bare key the one that was checked first |
| Network | Reached from Requests. Open or paste a [network file](../../docs/networks.md), and get a plan for each origin. Each is drawn with its messages on the links between the sites. The page plots price against delay, gives the bytes on each link and the live run's outcome, and saves the plans as `search --out` does, with any origins that have none. One plan's file states its ranks in a comment, which `check`, the Check page and offers read |
| Check | Paste a protocol, and get a proof or a counterexample. For a [plan](../../docs/networks.md), also open or paste its network file, and the counterexample then names the nodes. A saved answer gets a check for each of its plans. A check can be cancelled, or edited and run again. Earlier checks are listed below the form |
| Learning | The [learning curves](../../docs/training.md#reading-the-learning-curve), the families of requests for which the search's learned policy is on or off, and what is being trained |
| Health | Replicas, when each started and their recent restarts, coordinators, the learner, workers, sharded checks, and every [task](../../docs/api.md#tasks) with a button that cancels it. If too few replicas are up to save anything, the page says why, and what to do. A worker that is paused or cut off is shown as silent, with a warning, until it answers. After ten minutes, or a change of the active coordinator, it counts as gone |
| Alarms | Conflicting results, and the answers that they put in doubt. Both come in pages |

If you tick "Uniform" and allow only liars, the form asks for two fault models: those liars, or as many crashes with [`uniform`](../../docs/language.md#fault-models). Only the second stops a controller from
delivering alone and then crashing.
