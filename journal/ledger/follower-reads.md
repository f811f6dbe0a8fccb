# Followers answer the costly queries

## The problem

Every query stood in one line on the leader's one core. A page of the atlas takes 7 to 12 ms, so 500 consoles on that page took the whole core. Another engineer then waited 3.5 to 4 s for one answer, a quarter
of the consoles' calls got a 503, and the scheduler's own reads waited in the same line.

## Options

| Option | Why not, or what it gave |
|---|---|
| Keep a page for a second | It is stale: a page could show a protocol after its dispute was acknowledged. Not built |
| Put the cluster's own reads first at the leader | The core would still be full, and each command would wait for the page in progress. Not built |
| Have followers answer every query | A point read costs the leader about as much as naming a read index does, and a long poll at a follower that is cut off would wait in vain. Not built |
| Followers answer lists and pages, and equal ones that wait share an answer | Chosen |

The client asks the leader for a read index, which is an ordinary confirmed read. A recovered follower of the same ledger answers once it has applied that much. If it does not within 0.6 s, the leader answers,
and the next scan goes to another follower. A call shares only a scan that has not yet asked for its read index.

A follower can apply an entry before the leader does. So the leader now holds a query until it has applied all that it had committed when the query came. A thousand random seeds did not show the lack of that rule, even with a
slow leader, so it has a directed test.

## Numbers

One run each, on a machine with a load of about 12. The first column is from release 0.5.0. Sharing and the move to followers were not timed apart.

| | Before | After |
|---|---|---|
| 500 consoles on the atlas: the busiest replica's share of a core | 1.00 | 0.26 |
| Another engineer's read meanwhile | 3.5 to 4 s | median 5 ms, worst 90 ms |
| 100 consoles during a dispute of 30,000 answers: the busiest replica | 0.95 | 0.69 |
| `status` meanwhile | fails | 2.0 s |

The second case is still wasteful, because an alarm lists all of its requests at every call.

## Turns for engineers, and pages for alarms

Distinct scans still stood in one line at each coordinator. `benchmarks.interfaces.fair_reads` has one engineer filter 3,000 requests on 100 connections, while another lists ten. The runs alternated, on a machine with a load of about 50.

| | One line | Engineers take turns |
|---|---|---|
| The other engineer's median, in three runs | 1,120, 1,209 and 1,128 ms | 10, 21 and 17 ms |
| The worst | 1,358 ms | 89 ms |
| Answers to the flood | 300, 302 and 301 | 223, 249 and 301 |

A lock for each engineer in front of the common one would have been shorter. But one engineer's equal scans could then not share an answer. So a shared scan stands in the queue of each engineer who waits for it.

An alarm now has one page of its requests, and the console's mark is a count from the coordinator's memory. With 100 clients that still ask for the latest alarm, so with the pages alone, the busiest replica fell from 0.69 of a core to 0.10, and `status` from
2.0 s to 0.2 s, in one run. The mark now costs the ledger nothing.
