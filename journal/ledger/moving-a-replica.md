# Moving a replica

## The problem

Every process had the five addresses from its command line. A new address meant restarting all of them, and workers lost their jobs. With two new addresses, writes stopped meanwhile.

## Options

Only the last was built, so the reasons are arguments and not measurements.

| Option | Why not |
|---|---|
| A change of membership in the log | It needs a quorum, and replacements are most needed when there is none. The members do not change either: claims already settle which process holds a number |
| A replica announces its own address | A stray process would draw the traffic to itself, and behind a proxy a replica does not know how others reach it |
| Every role reads its list again on a signal | The operator must reach every worker's machine before the move works |
| An operator's move, passed on between replicas and to their clients | Chosen. Safety rests on none of it |

Each client keeps one call waiting for news. Putting the addresses into redirects would cost nothing, but an idle worker hears no redirect, and after five moves it would know no replica. With 2,000 workers the waiting calls are renewed 100 times a second.

A move applies only to a list that names an address which it left. Otherwise a copy of the folders, started elsewhere, would call the original cluster. The first draft took the old address from the operator's own list, which does nothing if
that list has been edited already. It now asks the replicas where they look.

## Numbers

In one run on a loaded machine, all five replicas were moved in turn under six clients, and a coordinator was killed meanwhile. All 1,820 acknowledged requests were there afterwards, and the slowest submit with its list took 0.11 s.

## One waiting call was too few

When a client's one informant moved, the client paused for 1 to 3 s before it asked another, and every second try went to the dead leader again. An idle client could so miss all five moves. A coordinator's second client, for engineers who wait,
followed no move at all until its first call, however slowly the replicas were moved.

A shorter pause would only have narrowed the race. Each client now keeps a call waiting at all five, as replicas do at each other, and calls a new address as soon as it hears of it. The coordinator's two clients share one directory.

Each follower now bears what the leader did before. With 500 clients, that was 26 MiB and 0.9 s of CPU to connect. In `benchmarks.ledger.crowd --rate 1000 --fault kill-leader`, run alternately eight times on a heavily loaded machine, writes resumed after
0.07 to 0.97 s, against 0.07 to 1.33 s before. Two early runs had a slow tail of bulk, which looked like a cost of the connections. Both versions have that tail whenever the new leader starts its vetting processes.
