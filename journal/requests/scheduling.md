# Who gets the workers

## The problem

The search finds a tight protocol in about 0.1 s on one core. So the wait is decided by everything around it: how soon a
worker hears of a request, and whether hopeless requests, which look like any other, are in its way. The first version
was tuned for searches of many seconds, as prototypes had measured them.

The comparisons are three alternating runs of `benchmarks/alternatives/scheduling.py`, with 5 workers on a shared 32-core
machine at a load average of about 30.

## Orders are pushed

A worker's heartbeat is held at the coordinator, and answered the moment its orders change.

| Idle cluster, 5 tight requests a run | Median | Worst |
|---|---|---|
| Pushed | 0.13, 0.16, 0.09 s | 0.21, 0.18, 0.16 s |
| Sent with the next heartbeat, every 0.5 s (`paced-orders`) | 0.30, 0.26, 0.25 s | 0.44, 0.27, 0.29 s |

## A search's weight falls with its age

| 200 requests from 50 engineers, 20 of them hopeless | p50 | p99 |
|---|---|---|
| Weighted by age | 0.39, 0.35, 0.63 s | 2.6, 2.4, 3.5 s |
| Equal shares for engineers (`equal-shares`) | 0.33, 0.40, 0.50 s | 3.4, 4.2, 4.9 s |

The median gains nothing: the hopeless requests in this benchmark are as young as the rest, and most answers come before
anything has aged. The tail is 22 to 42% shorter.

Three rules came from mistakes:

- I first gave an engineer the weight of their youngest search. Fifty hopeless requests then age fifty times more slowly than
  someone else's one, and keep the top weight. Using the sum instead would punish a new request for an old one. The age is now the
  youngest search's use times the number of searches, which does neither.
- The first ages were 30, 150 and 750 worker-seconds, far above what any solvable request needed. They are now 2 to 128.
- A search counted as answered at its first find, and dropped to a ninth of the weight. With five searches on three workers, a hopeless
  one took 9.0 CPU-seconds and the others 0.06 each, so `crash:1` at n=7 was answered with 28 messages instead of 12. Every search now
  gets a worker-second first.

## Keys ride on heartbeats

Asking the ledger before each check would be a central call for each candidate. Splitting the key space between workers does not fit a
local search, which must check its own parents. So the coordinator passes checked keys on, those seen twice first, within a fixed total.

| Ten searches for 5 s | Repeated checks | Distinct verdicts a minute |
|---|---|---|
| Passed on | 0.9, 1.8, 1.0% | 21,000, 20,500, 25,100 |
| Not (`no-gossip`) | 3.7, 1.6, 1.4% | 23,100, 22,400, 26,900 |

This is a weak result. When it went in, one run fell from 8.7% to 1.4%, but the search has changed since, and at this size it now
repeats little by itself, while passing keys on saved 7 to 9% fewer verdicts in every pair. It stays because repeats grow with the
workers on one search, and five workers on ten searches is the case with the fewest. It cannot help in a search's first tenth of a
second, when all workers check the same simple protocols: the 200-request burst repeats 5 to 8% on 32 workers.

On a quiet machine with 32 workers, the baseline commit, which passed no keys on, repeated 20 to 21% and saved 57,000 to 60,000 distinct
verdicts a minute. Commit `52f5e15` repeated 1.2 to 1.3% and saved 129,000 to 135,000. The search changed too, so not all of that is due to this.
The burst's p99 did not clearly move there: 1.40, 1.11 and 0.71 s before, and 0.89, 0.96 and 0.88 s after.

## Finding the standby

A worker first tried the coordinators in turn, 2.5 s each, so every restarted worker waited out a frozen one. The p99 of the 200 requests
under faults was 20.1 s on five workers. Asking the other after 1 s, together with the shorter ages and a takeover after 1.5 s, made it 5.9 s
(one run each). Nearly all that remained was the HTTP client's own 5 s of patience with a frozen coordinator.

That patience was a 2 s long poll plus 3 s of grace, and it showed as a p50 of exactly 5.1 s. A call that waits has little else to
do, so it now polls for 0.5 s with 1 s of grace, which doubles after each silent round; other calls keep 3 s, since a slow one
would only be sent twice. On a busy machine with 16 workers, alternating, the p99 went from 5.5, 5.9 and 5.9 s to 3.2, 3.7 and 3.3 s.
The price is four times as many polls from a waiting client. Sending each call to both coordinators would hide the rest, but doubles
the ledger's load all the time; it was not built.

## Half a second to take over

Under faults the median was still 1.6 s, which was two timers: the client's 1.5 s and the standby's 1.5 s. Both were long because a false
alarm seemed dear. It is not: every call is idempotent, and workers keep their searches across coordinators. So the client now tries the other
coordinator when an answer is 0.3 s late, the standby leads after 0.5 s without a pulse, and each worker keeps a call waiting at the standby,
which is answered the moment it leads.

| 200 requests, quiet machine, 32 workers | Release, p50 | p99 | Short timers, p50 | p99 |
|---|---|---|---|---|
| `faults` | 1.60, 1.64, 1.76 s | 2.26, 2.50, 2.64 s | 1.08, 1.38, 1.18 s | 2.30, 2.69, 1.78 s |
| `pauses` | 1.83, 2.27, 3.28 s | 3.69, 3.60, 4.05 s | 1.70, 1.70, 1.54 s | 2.16, 2.89, 2.03 s |

The tail of `faults` did not move until the search itself got faster. The prices:

- An idle cluster of four workers uses 24% of a core instead of 13%, for the pulses.
- On an overloaded machine, clients leave a coordinator that is only slow. In the worst burst seen, 146 of 180 calls were sent twice.
  It cannot get worse than twice, since the second coordinator gets 3 s.
- Two overloaded coordinators could take the lead from each other for ever, so one that has just lost it waits 2 s.

A worker that does not poll again within 0.25 s of its answer keeps its orders but is no longer counted, so its search gets a second worker.
Waiting to be sure that it had gone took 4 s.

## Young searches

Slices of 2 worker-seconds had been chosen for searches of many seconds. On four workers, 20 hopeless requests each held a worker for
one or two of them before any easy one had its turn. A slice is now as long as the search has run, from 0.25 s to 2 s, and new searches are served side
by side instead of the most popular taking most workers. On four cores the burst's p99 went from 5.3, 6.3 and 5.9 s to 4.3, 3.3 and 3.8 s,
and its **median got worse**, from 0.74, 0.39 and 0.87 s to 1.25, 0.89 and 1.27 s. The tail is the target, so it stays.

I also added an age at 0.25 s, so that new searches would go before second tries. That was wrong: an engineer with a flood of unstarted
searches kept the top weight, and another's one request, once past 0.25 s, got nothing until the whole flood had had its turn.

## A search that kills its workers

By accident, I ran one version's Python on another's C module. The one request crashed all 32 workers, took each again as it restarted,
and so would have stopped every other request for good. Any bug in the search's C code could do that. A search that loses eight workers
in a row now gets one, and pays a worker-second for each further loss. It is not closed, since nothing has been searched.

## A quarter of a second to take over

Under faults, two timers of 0.5 s were still half of the wait. Neither could simply be shortened, since a coordinator in a burst is silent for 0.2 s too.

- **The standby.** The active coordinator sends a beacon from a thread of its own, which a busy loop does not delay. When that stops, 0.25 s without a
  write is enough. A beacon that was late and came back shows an overloaded machine, and is ignored for 10 s. In 20 s on four cores with 50 clients, neither the
  old rule nor the new took over beside 12 busy loops, and each did once beside 40. That was before late beacons were ignored.
- **The client** used to hang up on a late coordinator. Doing that sooner would cost 3 s whenever the other one is the frozen one. It now keeps listening,
  and asks the other as well. The price is that a request which takes over 0.25 s in a slow burst is often submitted twice. On four cores of a busy machine that raised the burst's p99 from
  1.0 to 1.9 s to 1.1 to 2.3 s, and its median from 0.34 to 0.66 s to 0.37 to 1.59 s, six runs each. A first wait of 0.1 s with 0.18 s of grace had
  the patient client's figures there, and would fail over nearly as soon. [Nearly that was chosen later](new-searches.md#the-client).
- **Workers** hear from the coordinator which replica leads. Each used to find a frozen leader for itself, with a winner in hand, which took 0.24 s.

| Quiet machine, 32 workers, three runs | p50, s | p99, s |
|---|---|---|
| `faults` | 0.57, 0.59, 0.61 | 0.75, 0.83, 0.87 |
| The standby judges by the ledger alone (`no-beacon`) | 0.76, 0.78, 0.83 | 0.91, 0.88, 0.93 |
| `pauses` | 0.75, 0.79, 0.76 | 0.89, 0.96, 0.88 |
| The client waits 0.5 s (`patient-client`) | 0.80, 0.79, 0.77 | 0.97, 0.93, 0.92 |

In `pauses` the ledger takes about 0.5 s to replace its frozen leader, and nothing can be saved or taken over before that.

## An idle cluster

It uses 17 to 26% of a core, nearly all in about 700 wake-ups a second. A pulse every second instead of every 0.15 s, with fewer looks at the ledger, took
that from 17 to 13%. The rest is mostly the replicas' own ticks. That is too little for a second set of takeover rules, so it was not done.
