# The scheduler's finer rules, and their reasons

[The manual](../../docs/internals/cluster.md) gives the outline. These are the rules as of 0.8.0. The *atlas* is the protocol store, a *find* is a protocol that a search has reported,
and a *gain* is a find that improves on the front.

## When the search of a size ends

| Asked with | The search ends |
|---|---|
| Any options | As soon as the front is optimal, which means that it meets the lower bound at every number of steps that the request allows |
| No options, and a protocol fits | After 1 s, and 1 s more for each 10% by which the cheapest is above the lower bound, up to 3.5 s. A late first protocol is improved for 1 s |
| The same, with a tight budget | After 0.5 s, and 1 s more for each 10% by which the cheapest is below the budget, if that is sooner. This time is the CPU time of its longest-serving worker |
| No options, and none fits | After 24 s and 20 CPU-seconds |
| The same, with no gain in the second half of its CPU time | Sooner: after 5 s and 240 CPU-seconds, or 750 if the budget is within 6% of the cheapest protocol. If the problem has a protocol, 24 s and 5 CPU-seconds are enough too |
| No options, and the budget is over 15% below the cheapest protocol | After 5 s and 240 CPU-seconds, even if the front still gains, unless the first protocol came in the second half |
| `--first` | At the first proven, saved protocol, or as above if there is none. The live run follows, at the cluster's next start if need be |
| `--time T` | After T seconds, however long the problem was searched before. If nothing fits by then, also not before 0.8 T CPU-seconds, which on a network each distinct origin gets |
| `--time 0` | There is no search, and the live run follows the answer. It waits only for a worker to resize a protocol or prove one again |

The default searches happen once for each problem and limit on steps. After that, any budget is answered at once. A `none-found`
answer gives the lower bound, the atlas's cheapest protocol and all the effort that the problem has had. To search longer, ask with `--time`.

The cheapest protocols are a few voters and many listeners, so one search can serve many sizes. A size is large enough for that
if it has a node more than the smallest possible group for each liar, or one more if there are no liars. Once such a size has been
searched, a larger one that resizing brings as near its lower bound is answered without a search.

These times count search, and not the wall clock:

- They start when the problem first has a worker, which for `--time` means after it was asked, and stand still while there is no worker or no quorum.
- They last until the problem has had 1.5 CPU-seconds, or what the table says if no protocol fits. Under `--time`, a quarter of a second is enough once something fits.
- A cluster is crowded if it has fewer than 8 workers for each other problem that is waited for. There, a request that has a protocol
  is searched for at most 2 s, and the search of a smaller size stands in for its own where it can.

## When a find is proved

Most finds are beaten within moments, so a find is proved only at these times:

- At once, if it could end the search: the request has nothing that fits, or asked for `--first`. A protocol at the lower bound is proved at once too.
- At each save. Saves are at least a second and a CPU-second apart, or 10 CPU-seconds on a crowded cluster. A request that is cancelled sooner may have no answer.
- When the search ends.

Once its search has ended, a request waits for the proofs of the texts that fit it. Past 10 s, its `delay` says so.

| The text | The request waits for |
|---|---|
| Any find, while the request has no protocol | The whole proof |
| A find that its search had in time, or a resized text | The whole proof, unless that needs [shards](../../docs/internals/shards.md), where it may take days. With workers to spare, the four cheapest are proved at once |
| An earlier find, if the request needs no search | The same if the search's own check has passed it, and otherwise nothing |
| A find from after its search | Nothing |

A request that finds none also waits for the nearest misses that its search has checked.
The answer names a find that it leaves out, as `unproven`. Its proof goes on as a [task](../../docs/api.md), and if it passes, the protocol enters the atlas.

`--seed` fixes each worker's draws, but which worker wins, and what the learner has published by then, depend on timing.

The ledger has the costs of the finds that requests wait for. If one is lost with both its worker and the coordinator, those requests are searched for again.

## Tasks on a network

A task is cut when a worker is there to take it, so its size follows the load.

| The cluster has | A task is |
|---|---|
| More origins to search than workers | A whole group, oldest request first. Within a batch the largest go first, by the sum of their origins' lower bounds |
| Fewer | An even share of the origins, down to one |
| Idle workers even then | One origin of a single request with another seed, up to 16 for each. It saves its plan only if the ledger has none as good |
| An origin that has no plan after its first turn, or a `--time` | One more turn on that origin: on 16 workers, and 2 more for each CPU-second that it has had |

An origin that one request is having searched is left out of the tasks of others with the same limits. They wait for it, and then only price.
An origin that serves many groups is searched with more seeds, the square root of their number up to 4, and with more patience. Three alike origins out of twelve count as a quarter of a group.

A task searches an origin for one **turn** of at most 3 CPU-seconds, or 12 in a batch, and after 4 in all it leaves its other origins to later tasks. The next turn goes to the worker that leads, if that is free, and goes on where it stopped. Any other starts from the best plan in the ledger.
The turns of a `--time` begin at half a second, and the first ends with its first plan, so that the request's progress shows one. With default options, the search ends as below. Idle workers go on only with [those of batches](../../docs/training.md).

| The origin | Its search ends |
|---|---|
| Has a plan | When the search that holds the best plan [has stopped gaining](../../docs/internals/search.md), or after 24 CPU-seconds times the square root of the groups that it serves, and at most 48 |
| Has no plan that fits | After 24 s with a worker, and its part of 20 CPU-seconds for each of the cluster's workers, up to 240. That part is at least 20 |

Effort counts only once its plans are saved, so a lost task is simply done again, and time in the queue counts as no search. A cancelled request lacks what its tasks had yet to save.

## Idle workers

A [signed](../../docs/steering.md) problem has a front of its own, which also draws on that of the same problem without signatures. Each text is filed by its own `signed` line, so an unsigned problem never sees a signed one.

One second after the last request has stopped needing them, idle workers start on the 64 sets of models that were asked for most recently.

- They resize every protocol for every larger size up to 32, and try it at the smaller sizes that have been asked for. Each size gets its
  own verdict and re-check. A text whose proof needs shards is left for the first request of that size.
- They run each new winner of a problem that has been asked for. Other sizes get their live run when somebody asks.
- They search the open problems that engineers have asked about, 16 at a time, and leave at once when a request needs them.
- A problem that has gone 30 s without a gain rests for a minute. Each further round doubles its time without a gain and is followed by four
  times the rest, up to a day. A gain, or a request that has to wait, ends the rest.

`status` lists all of this, since it makes its [tasks](../../docs/api.md) from the workers' orders. The coordinator stores no background work,
so a cancel of it is a row in the ledger, which the next request that has to wait deletes. The ledger also says what an id means, so either coordinator can cancel any task. A cancelled problem keeps its unproven finds for that request.

## Sharing the workers

| Rule | Why |
|---|---|
| Proofs and live runs that requests wait for go first, engineer by engineer | They are short, and end a wait |
| Each engineer has one share of the other workers, however many requests they have open. Within it, the problem that has had least goes first | A flood of requests slows only its sender |
| An engineer's requests on networks stand in one line, which has as many tasks as it is given workers. A single request goes to the back after each 10 CPU-seconds | A worker that ends a task takes the next in the reply to that report. In a batch it does so as soon as its write begins |
| Their batches stand in a second line, which yields to their other requests until those have had 128 CPU-seconds more | A fleet holds up nobody, not even its sender |
| A task is never interrupted, and counts against its engineer's share until it ends. Work that is owed a worker starts beside it, and a batch's task then gets a fifth of that worker | No search is thrown away, and nobody waits for a task to end |
| An engineer's share is divided by three when their searches have had 0.1 CPU-seconds, and again at 0.5, 2, 8, 32 and 128 | Hopeless requests give way to new ones |
| After 10 s more without a worker than with one, an engineer has a full share of one for 10 s | Nobody waits for ever |
| A search starts on 4 workers, and may have 40 more for each CPU-second that it has had | Most end within 20 ms on one |
| Its first worker goes on searching beside a job | Each new worker starts from the beginning |
| A winner of over 12 lines is [shortened](../../docs/internals/search.md) for 0.3, 1 and 8 s, on at most an eighth of the workers, and later the rest of its front. That stops half a second before a request closes, and on a crowded cluster | The shortest text of a cost is the one served, but no request waits for it |
| Once a request's search has ended, no proof for its models begins unless a request needs it | Each cheaper protocol would need resizing for that request, another proof and another live run |
| Unless the cluster is crowded, the winner so far is proved and run half a second before the search ends. A run stops when its protocol is beaten | The answer then seldom waits for it |
| While anything is searched, engineers' checks start on at most a quarter of the workers, and at least half of the workers search. A lone worker stops searching for the first 2 s of a job that a request waits for, but for at most half of its time | A sharded check or a slow proof stops no search |
| Each engineer has one queue for what their requests wait for, and one for their checks. Each audit has one, and so have the proofs to redo and the live runs that follow their answers. A queue with nothing running goes first, beside other jobs if no worker is free. Such queues take turns | The next job of a queue waits for at most one job of each other queue, however long those are |
| A worker has three places for checks, audits and the like, and up to eight for what requests wait for. A job that has moved to shards takes none | Neither kind can crowd the other out, and no place is held for days |
| A live run that follows its answer starts when nobody has waited for a second, at the lowest priority, or else after 10 s at the usual one | It must not hold up a burst |

A check that passes 4 million states, 512 MiB or a minute of CPU time moves to [shards](../../docs/internals/shards.md) by itself.

Besides proofs, a search saves a sample of its failed candidates, with notes for the learner. [Training](../../docs/training.md) says how many.

## The loop

A find, a finished job, a change in the ledger or a lost worker marks the searches, jobs and workers that it concerns, and the scheduler looks only at those. So a worker that ends a job
gets the next in the reply to that report, and a search that waits for its first worker costs nothing. Searches that run are also looked at every 25 ms, or less often when there are hundreds.

This work is done in slices of about half a millisecond, and one turn of the event loop takes in at most 48 polls and answers 12. At most 300 workers a second leave one search for another. Without news, all workers together poll about 1,000 times a second, and each at least every 2 s.
So with over 600 workers, a paused worker's search may take up to 2.4 s to move.
The progress that a request shows is up to 0.1 s old, or a second for each 4,000 workers and requests.

## Faults

| What | What happens |
|---|---|
| A worker is cut off from the ledger alone, or a step of its search does not end | It gets no more work until that is over. A proof or live run that a request waits for goes to another worker as well once the ledger has been silent for a second, and so on until one can save it |
| A job gets no CPU time, or cannot save its result, for 4 s | Another worker gets it as well. A task's write may wait for 30 s while the ledger answers reads, and no job of a batch is doubled before it has stood still for 10 s. The first copy stays, since it may hold hours of work |
| A worker cannot do a job: its disk is full, it lacks memory, a process or a thread, shards are lost, or a live run does not finish | It hands the job back. A worker that has not had it tries next, on another machine if one is free, for as long as it takes. A live run that uses up its 120 s gets twice the time on that worker's next try |
| A job crashes twice, or is killed eight times | If that happened on two machines, or on the only one, a check ends `inconclusive` with the cause, and offered files are `undecided`. A task is split into its parts. A candidate, a resizing, or the pricing or search of one origin is dropped, and a `none-found` or any answer on a network then says so. Live runs, audits and all that is redone stay queued. A worker's death is a kill if it held only that job, and a death without the job resets the count. Some worker must have died with it twice, so a rolling restart ends no job. The deaths of a sharded check's hosts [count against it](../../docs/internals/shards.md) too |
| Eight workers in a row die on one size's search | A bug in the search may be the cause. It gets one worker, and `status` warns, until one has lasted a second |
| A size's search raises an error | The worker tries again after a second. `status` and the request's `delay` give the error. After eight in a row, the search gets one worker |
| The active coordinator fails | The standby takes over under a new epoch: after about 0.3 s if the process or its machine has stopped, 0.6 s if it only cannot write to the ledger, or 2 s if the standby has just lost the lead itself. Workers go on with their searches, tasks and jobs, tell it what they hold and have found, and obey only the newest epoch. A coordinator that hears of a newer one steps down. [Clients](../../docs/api.md) ask both when a reply is late |
| Workers are cut off from the active coordinator alone | The standby takes over if, for 10 s, more usable workers reach only it than work for the active one. A worker whose polls get no answer counts as cut off, unless the active one is still reading the open work |

A coordinator that is busy keeps the lead for as long as it writes to the ledger twice a second. One that gets no CPU at all for a quarter of a second
loses it, or for half a second once the standby has seen it falter. That costs no answer.

## Ties between plans and protocols

A plan and a verified threshold protocol with the same rules are tied, whichever was proved first. A dispute of the protocol is one of the plan too, if its model allows any of the plan's worst placements. The reverse holds if it allows them all.
