# Finer points of the search

The manual gives the design of each search. This entry keeps the shares, thresholds and special cases that matter only to someone who changes one. Here a *liar* is a Byzantine node, and a *find* is a candidate that a search hands over.

## Without a network

In an untrained search, the crowds have the first 30 ms to themselves, or 150 ms while a roomy budget is unmet. After that, with three or more liars or four or more faults,
they get from 60% of the time while they are behind to 95% while they are ahead. The same holds with two liars, or one among three faults, if the group has three
nodes to spare. Elsewhere they get 5 to 40%. Against crashes alone, and from five liars on, they have all of it. Each answer is a seed for both searches.

A candidate is a threshold circuit with gates for each node, which the code calls a **net**. Each node has a delivery and a few **signals**. A gate fires when any of its terms
holds, and a term is one or two tests of the form "k of these signals", marked `send` or `relay`. Nothing names a receiver: a signal
goes to the nodes that read it, at one message each. Each signal has its own lock, unless it was read from a protocol that sends one
type to different nodes on different conditions. Those signals share a lock. In a term of one test, some signals may be **doubled**,
which means that they count twice. So one edit can drop a message and count another twice in its place.

A large group is searched as a **core** of nodes that may send, and one listener that stands for all the others. Its messages count
once for each of them. So a search at n=32 is as fast as one at n=12.

A **walk** anneals one net in native code, at about a million edits a second. A net's price is its messages, plus a value of its
shape, plus the weight of the attacks that beat it. An edit faces these tests in turn, and most end at the first two.

| Test | What it does |
|---|---|
| Price | Drops an edit that costs too much, or that leaves a node with fewer senders than Theorem 1 requires. |
| Touched gates | Evaluates only the edited gates, on the last replay. |
| Pool | Replays a few hundred attacks, one in each bit of a vector. An attack gains weight while it beats the net, and one that stops edits moves to the front. |
| Probes | Replay mutants of the pool's attacks. One that beats the net joins the pool. A net that survives many, and a few short searches for attacks, becomes an **anchor**, to which the walk goes back if it stays wrong for long. |
| Proof | Searches the attacks under every placement: briefly when the descent pauses, and in full when it has stopped at a net that would be an answer. It is the search's own, and is not trusted either. |

Python decides everything else. A **line** is a walk from a new start, which descends until it stalls. Kinds of start whose lines
ended cheap are drawn more often, and a descent that is far above the best is given up early. Two fifths to nine tenths of the time
go to new lines, and the rest to the archive that is described below.

Most lines end in the same few places, and no one way of walking leads to every cheap net. So each new line draws its own way:

| Choice | What it does |
|---|---|
| A symmetry | Some like nodes are put in cycles, and every edit is repeated round them. That search is much smaller, and it crosses barriers that single edits cannot. When it stops gaining, the line goes on without the symmetry. |
| A told listener | The listener starts with the fewest messages that it can have: some nodes tell it that they have delivered. |
| Imagined nodes | The walk serves listeners that the group does not have, or has a core larger than the group. They are left out of the answer, so only a net with few enough senders counts. |
| A rising price on steps | A net may be over the limit on steps. Each late node has a price, which rises for as long as any is late. |

A line's best net goes to an **archive**, which holds the cheapest net seen of each of up to 1,500 **outlines**. An outline is the number
of nodes that the origin tells, with the round and the least count of each signal. A visit to the archive draws an entry that is cheap and
little tried, proves it briefly if it is new, and walks from it for about 8,000 edits. Every outline that this walk passes through
is entered in turn. Other workers' finds reach the archive as seeds, so a team explores around the best net that any of it has.
With liars and three or more faults, most workers put those finds off for their first five seconds of work, so that the team tries more kinds of net.

With one or two liars among three or more faults, some workers put a high price on relays. A relay answers most attacks in one edit, so other walks seldom reach
the cheaper nets that need none. Half of the workers do this in the smallest possible group, and each spare node halves that share. For their first five seconds of work,
they put off the others' finds and do not count the crowds as ahead.

In most of the archive's walks against liars, the signals **follow** the deliveries: a node that delivers also relays all its signals.
That costs no message, and against liars alone it cannot make a right net wrong. The relays that a net does not need are dropped before
it is handed over.

### The walk over crowds

The walk's **proof** is a depth-first search over those counts, under every way to share the faults among the crowds. It takes about 60 ns a
state, and a few hundred states for most circuits with up to three liars.

The checker's time roughly follows the length of that proof, so the walk abandons a circuit whose proof is too long. The limit starts at about
2,000 states, is 20,000 after a second, and stops at 300,000. Each placement counts as 1.5 B² states more. So a short search mostly hands over what is quick to decide.

An **excursion**, or descent, is one walk from a start until it stops improving. An **explorer** decides where each one starts, and keeps the circuits at which they end in an archive.
There is one explorer for each limit on steps.

| Start | What happens |
|---|---|
| From nothing, which is called a **climb** | It draws small random circuits, in a group of a random size, and edits those that break only consistency or totality until one is right. |
| From the archive | A cheap and little tried circuit drifts up by some messages. The archive is emptied after some seconds without a gain. |
| From a seed | Like nodes of a protocol become crowds. The circuit is resized, and mended if it is wrong. |
| From a slower circuit | With a limit on steps, a walk among right circuits seeks a fast path, and then one that survives more and more silent nodes. |

The first descents keep to few crowds, so the first answers are short. Later ones split crowds freely, and mostly start from the archive.
Some descents add listeners that the group does not have, which gives the nodes room to move. Only a circuit with few enough senders is an answer.

Every tuned number is in one table, `crowds/tactics.py`, which `Searcher(table=...)` replaces. Each descent draws its own values from it, and the policy then turns some of them.
The circuits that descend from one start are a **lineage**. The policy can make a lineage seem dearer or cheaper to the archive as its visits add up.

### Handing over and polishing

Without a network, an improvement is handed over at once if it is the first to meet a request, or is at the lower bound. Any other waits for up to
0.15 s of search, in case a better one follows, or up to 1 s after a slow check. Then these things happen to it:

1. A short walk seeks fewer crowds and terms at the same cost.
2. Its signals get the message types that make the rules fewest.
3. `polish` joins and sorts its lines. If a request awaits it, and the search is over 0.4 s old, `polish` also gets up to 0.3 s to shorten it.
4. The checker checks it under each model. If that takes over 0.25 s, it is handed over as `oversized`, to be proved apart.

The first step gets more time in an older search, whose finds are likelier to last.

`polish` shortens a protocol by simulated annealing over the lines of its file. It drops, joins and edits lines, and makes one role
the twin of another. An edit is kept only if the checker's kernel passes it and it is no dearer, slower or floodable. The result lists
each role's lines together and names the listeners `remaining`. It is untrusted, so the shorter text gets its own proof and live run.

### The tuned numbers

About 130 numbers are shipped in `nodes/tactics.py`: the odds of the edits, of the kinds of start and of the ways of walking, the value
of each trait of a shape, and the walk's temperature and timings. There are three main sets: for up to two faults, for more, and for no
liars. With liars, some of the workers take one of two further sets. Most were fitted by the method of `benchmarks/search/tuning.py`, and the rest were chosen from comparisons. Both used the records'
fault models, `byzantine:3`, `byzantine:1,crash:2` and `crash:4,uniform`. About 100 more, in `plans/tactics.py`, steer the annealers on a network. They were chosen from
comparisons on the example networks and a few drawn ones. The policy starts from the former.

## The policy

A **dial** is a learned change to one tuned constant. Its weight depends on whether
the request has crashes as well as liars or a limit on steps, on its spare nodes, and on its number of liars.

| Head | Decides | Is trained on |
|---|---|---|
| `threshold-searches` | 15 dials: how the two searches share the time, how often a climb is in a group of about the request's size, and which circuits of the archive get another try | The cost that a search has reached after 0.7, 1.4, 2.8 and 5.6 CPU seconds, against other searches of the same request |
| `threshold-excursions` | 35 dials of the crowds' walk: the odds of edits, the prices of shapes, and how earlier attacks order the replays and choose the placements to audit | How often in a CPU second an excursion lowers the archive's cheapest proved cost. It is not used for requests with both liars and crashes, where it led to dearer ends |

The learned split of time holds only for about a search's first CPU second, and at most half of the climbs are of the learned size. Rare finds need the other ways of searching.

While a search takes notes, it may turn the dials up or down at random, so that the trainer can tell which way is better. Such a search is about a quarter slower.
So once a head has had as many rounds as the shipped one, only a quarter of those searches and excursions do that.

A search that is told to take notes keeps a random sample of its choices, whether they succeeded or failed, and hands it over as a **note** of at
most 4,000 bytes. With it comes the checker's failed verdict on a candidate that the search has just refuted, unless such checks have taken too long lately.

Each head has rounds of its own. A round closes on a count of samples, of which one request may supply an eighth. A sample from a table that is more
than one round old is stale, and a note that does not fit the heads is refused whole. Weights are bounded and kept in fixed point. The fit uses only
exactly rounded arithmetic in a fixed order, so the same notes give the same bytes on any processor and with any number of threads.

A head is **mature** after a set number of rounds, which the shipped tables have had. From then on its steps are a fifth as large, and each round draws it
back towards the table that it had then. So a cluster adapts it to its own requests, but a flood of one kind can neither take it far nor wear it away.

`search/policy/tables` has one file for each head. Its `switched-off.txt` lists the families of requests in which benchmarks showed no gain, and training leaves that list alone.
`python -m benchmarks.training` trains the tables afresh from the tuned constants. It scores searches by their CPU time, so it gives like tables each time but not the same bytes.

To add a head, declare it in `search/policy/threshold_heads.py`. The search asks its `Guide` for the head's weights, and gives it a sample for each choice.

### The guard

Whether a search is that one in eight is drawn at random. So if the policy makes no difference, each winner is such a search with a chance of one in eight,
whatever the requests are. The guard tests that with a cumulative sum (CUSUM), in which each search counts at most once. It starts afresh after each switch.

| How many times as often the one search in eight wins as the others | 3 | 2 | 1.5 | 1.25 | 1.1 | 1 | 0.9 |
|---|---|---|---|---|---|---|---|
| Wins until the family is switched over, on average | 100 | 200 | 500 | 1,500 | 8,000 | 50,000 | 350,000 |

### What training saves

A search that takes notes also tries small changes to its settings, which slows it a little. So problems take turns of 30 s in which all their workers take notes. That comes to about
three workers at a time, and to at most a tenth of all searching. A request with a `--seed` takes none.

All workers together save at most 6.5 kB a second of failed verdicts and notes, which is 0.55 GB a day on each replica. The ledger's log adds a quarter to that until it has 1 GiB. A cluster of fewer than 32 workers saves less in proportion.
Under `--policy tuned`, every trained search takes notes until the learner has had 50,000. Workers then save 100 kB a second, for up to 150 MiB since they started. While the ledger is away or full,
each worker keeps them. At 64 MiB it pauses its search and takes no more work until they are saved, and `status` says so.

The checkpoint holds the tables, the open rounds and the position in the ledger together. It is written whole and synced, once a second or once for each 250 KB of its size, and
written anew if a sync fails. What older verdicts gave the libraries is beside it, in the folder `chapters`, which grows by about 2 KB for each plan. A checkpoint that is lost, damaged or of an earlier format only means reading the ledger again. No request waits for the learner,
and without one, searches go on with the policy that they have. The coordinator works out from the ledger how far behind the learner is, and `status` warns once it has been stuck for 20 s.
A policy or shape from before the latest dispute, withdrawal or restore is given to no more workers.

## The library of protocols

An example is costed as its senders plus any number of listeners, so it can be compared with others at every size. It is kept until
another of its family needs no more senders, messages or steps at any size. The library holds at most 96 examples, in about 10 KB.
When it is full, the largest family loses its oldest. Protocols against crashes alone are left out, since their optimum takes milliseconds. So are signed ones, since every search may use the library.

Workers are sent the library whenever it changes, and take it up while they search. One search in eight ignores it. Nothing is shipped in
the library, and neither plans nor files that engineers check ever enter it.

| Step | What happens |
|---|---|
| Serve | The cheapest example that is already right for the request gains or loses listeners, and is offered at once. That includes examples for stronger faults. |
| Draw | Later tries draw an example whose liars and faults are each within one of the request's, and whose nodes hear at least as many others as the request needs. Cheap and near ones are drawn most. An example loses its turns as it fails. |
| Transpose | Senders are dropped or cloned to suit the faults and the group. Each count keeps its place between the least that liars cannot forge and the most that correct nodes can supply. If the request is `uniform` and the example is not, the origin delivers as another node does. |
| Repair | A short walk tries to make the net right, with only those edits that take no message away. |
| Descend | A right net that is near the best so far starts a line of descent. |

These lines are kept apart from the ordinary ones. They get over half of the time while they hold the cheapest net, and their share
falls to about 2% for as long as they gain nothing. Whatever they find is checked and proved like any other find.

- The library's gain comes from reusing protocols. It is large when an example meets the budget or nearly does, and small for faults that the ledger has not met.
- While an example leads but cannot be improved, it takes time from the ordinary lines, and a search can be a tenth to a quarter slower.
- An example seldom helps a request with more faults than its own, or with fewer nodes than it has senders.
- A protocol that no net expresses, or whose text is over 8,000 characters, does not enter the library.

## On a network

Each edit is tried on up to 3,072 known scenarios, 256 at a time. A scenario that beats the wiring adds its weight to the price, and gains weight
until it is answered. An exact search supplies the scenarios, and proves each new best. A line that its first run leaves with flaws is run again with eight times the weights, which mends twice as many. Before a plan is written, each term that it can do without is dropped.

While a wiring is over the limit on delay, a fifth of the edits follow a late delivery back along its chain of messages, and give one node on it a signal that would come in time.
The weight of lateness rises fastest when little is left.

The second seeks the numbers of steps that the limit on delay may allow. It gives each find its ranks by exchanging two nodes for as long as that spares missing links, lateness or price.
If nodes fail singly and the lowest price is at least a quarter of the mean, it has a share from the start, which is the square of that ratio.

A signed problem has the same searches, with two changes. Their attacks give liars a second value only if the origin is among them, in every placement, crashes or not.
And the counts that edits and starts favour are one lower, since B nodes other than the origin cannot all forge a value. So a node must hear from f+B others, and a listener can deliver on B of them.

### Shapes

A **placing** gives each node of a shape a node of the network, or none. The origin stays the origin. The two may differ in their nodes, sites and links.
The native placer seeks the placing with the lowest forecast, in a tournament:

1. Every shape has its sites matched to the network's, at first by size.
2. The best have their nodes moved and exchanged, by a brief annealing.
3. The best of those get a longer one. If units of failure cut across the sites, as vendors do, both are longer.

A placed shape is left out if its messages between sites are nearly those of an earlier one. The plans of the network's other origins take part as shapes too.

The forecast is the price of the messages that have a link, plus a weighted sum of 22 features, which `ranker.py` lists. They count lost and missing messages,
new nodes, nodes with too few writers, senders that now fail together, and the distance from the limits. Each shelf has weights for each of the three kinds of shape.
They are fitted to the prices at which repairs ended, by a regression that resists outliers. Each weight has a floor, since the placer would seek out any feature that seemed free.

`Library.learned(key, note)` gives a library that has learned from one verdict. A shelf refits its ranker after every 20 notes,
to its last 3,000 repairs. It holds at most 2,500 shapes. A full one drops the tenth that has won least lately, where a shape **wins** when a plan comes from it.

### Committees

A **case** says which signals may have been sent for one value, and which are sure to arrive. The cases are listed once for a committee, and are tried 256 at a time.

| Table | Holds | Decides |
|---|---|---|
| Invented | Each set of liars, under a truthful origin | The counts of a vote |
| Outvoted | Those, and each largest set of votes that is no quorum | The counts of a unique signal |
| Undecided | Each placement with a faulty origin, with each set of correct members that have sent, short of all | The counts of a delivery |
| Owed | Each placement, with a correct origin or with every correct member having sent | Whether every correct node delivers |

A **stall** is an undecided case in which no further member is bound to send. Each count is the least that no case of its table reaches, and for a delivery only the stalls count.
An edit is kept only if every owed delivery is still made. So the plan is right at every moment, and nothing has to search for attacks.

Counts are first worked out on the 1,024 stalls that mattered most lately. Only an edit that passes every other test is tried on all the undecided cases.
Delays are likewise tried under 32 sets of silent nodes first. A plan may be over a limit for a while, at a rising price.

In a committee that **relays its votes**, a member also relays its vote once the value is unique, and a delivery may count votes. That saves messages, but each member
then has three stages in place of two, so there are about 20 times as many cases.

1. The smallest committees that the faults allow are ranked by a guess at their price.
2. A run starts with nearly every message that the links allow. If missing links make that wrong, it adds forwarders, and failing that members.
3. It cools for a tenth of a second at first, and later for longer. Later runs try a new committee, change one member of the best, or try a good one again.
4. Each term and input that the best plan can do without is dropped.

A shape takes the place of the first two steps. Under dense faults, new starts are committees. Under other faults three in ten are, while there is no plan or if a node needs five writers.
