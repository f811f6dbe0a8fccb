# Steering a search

## The problem

A fleet got a protocol of seven steps although Bracha's three fitted its budget, because the cheapest always won. A budget of 78 at n=16 could end as `none-found`
while a file with that cost lay in `examples/records`, since a checked file never entered the atlas. A search of hours showed only its present best.

The options below were weighed on paper. Only the chosen ones were built, so there are no timings of the others.

## The fastest

| Option | Why or why not |
|---|---|
| Take the last point of the front | Once a request is met, limits on steps that nobody asked for get a tenth of the effort, and the stretch ends by the cheapest point alone. |
| Have the client repeat requests with a falling `max_steps` | Every client would need the loop, and it would not survive the client. |
| Give one request two goals (chosen) | The fewest steps so far and one fewer are ordinary aims. They share their progress with `--max-steps` requests, are saved, and need no change in the search. |

The price is the usual patience of 24 s, once, where no theorem rules out fewer steps. `protocols` stays cheapest first, since programs rely on that order, and the winner is named beside it.

At n=12 under `byzantine:2` and `crash:3` with a budget of 300, the winners were 82@7 (cheapest), 106@2 (fastest) and 110@2 in 8 lines (simplest).
On `examples/substations/triangle.toml` under `byzantine:1`, `fastest` lowered the worst delay from 19 to 16 ms, and raised the mean price from 114 to 176. These are single runs on three workers.

## Offered protocols

| Option | Why or why not |
|---|---|
| Let every verified check enter the atlas | Answers would change because somebody tried a file, and nothing would be resized first. |
| Add the files to the coordinator's candidates | Candidates are capped, and are dropped without a reason when beaten. The engineer could not be told what came of each file. |
| One stored job for each request (chosen) | It survives failover like any stored job, serves sizes and networks alike, and writes through the ledger's usual tests. |

The job goes cheapest first and skips what a proven file beats. Of the 100 records offered at n=16 under `byzantine:2`, it proved 4, refuted 22, refused 20 as floodable and skipped 54.
The request took 2.2 s from an empty ledger, with 1.0 s of search and the live run, on three workers of a busy machine.

The search waits for the job. Side by side, a tight budget's stretch of half a second would end before the seeds arrived.

A first version broke ties by the size at which a text was read. The record for n=11 also reads at n=16, so the answer was called `n11-53-messages-5-steps`. Ties now go to the file's own size.

## The history

A list of gains in the coordinator's search record would be rewritten at every pulse, and would keep costs whose proofs later fall. Instead each entry of an index notes when it arrived,
and the history is worked out when it is read. A closed request first filtered those entries by time, but two commands can share a time, and a dispute could uncover others. So it is stored as the request closes.
