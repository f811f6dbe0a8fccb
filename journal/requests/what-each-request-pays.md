# What each request pays for, besides its search

## The problem

A fleet of 400 on 32 cores was 2.4 times as quick as in 0.7.0, against a target of 4. The machine is busy, so each request must be given less to do.
On 504 workers, 4,000 requests with 1,100 designs spent 3,960 s in live runs, 1,945 s in proofs, 1,742 s in pricing and 930 s in preparing.

All figures here are from a machine with one to four busy processes a core, whose speed varied by up to two times. So each pair of variants ran at the same time on the same cores.
Compare figures only within a row.

## Where the time goes

These are shares of all CPU time, by `perf`, of `benchmarks.network_fleet`.

| | 80 groups, few liars, before | 400 groups, few liars, with shared runs | 120 groups, many liars, with shared runs, rounds and quicker preparing |
|---|--:|--:|--:|
| Workers' own processes, which mostly search | 48% | 51% | 58% |
| Live runs | 35% | 31% | 23% |
| Proofs | 4.5% | 5.4% | 5.8% |
| Preparing | 3.3% | 4.0% | 1.3% |
| Pricing | 0.3% | 0.7% | 0.5% |
| The command with its pool, and the template | 4.2% | 3.6% | 2.7% |
| Replicas and coordinators | 4.7% | 3.8% | 8.5% |

The 400 groups took about 470 CPU seconds. The command submitted after 1.0 s and ended 1.7 s after the last answer, of which 0.8 s went into stopping the cluster.

A live run of a one-off, as the mean of twenty on kept processes:

| Part | CPU ms | Writes to links | What else |
|---|--:|--:|---|
| Starting, connecting and drawing the drills | 300 | 510 | 64 handshakes |
| The drills and the calm | 340 | 2,050 | 200 deliveries |
| The storm | 240 | 620 | 240 deliveries |
| The process that conducts it | 90 | | 290 orders |

By the units of [the earlier roofline](../live/kept-processes.md#the-roofline), its floor is about 0.12 s. The rest is the controller's own Python, in which no function has 3% to itself.

## Each change by itself

| Change | Before | After | Measured on |
|---|--:|--:|---|
| Answers that differ only in names share a live run | 400 runs | 232 | The fleet of 400. At about 0.5 CPU seconds for a common design, that is about 85 s, or 15% of the fleet |
| Origins that see the same faults share placements, labels and theorems, and `cheapest` is one pass | 15.5 s | 10.3 s | Preparing 80 of the 4,000 requests, with equal results. The slowest fell from 1.8 to 1.0 s |
| Drills in rounds | 28.8 s | 25.0 s | Five runs of 16 nodes under `byzantine:1@vendor,crash:1`, side by side but not on the same cores. The drills and the calm had 5,700 frames in place of 10,100 |
| The same | 21.0 s | 21.2 s | Fifteen one-offs with few liars. Their frames are too few to gain, and the rounds take orders |
| A frame that waits to be read causes no turn | 18.2 s | 17.8 s | The same fifteen. Six runs of `crash:3` at n=16 fell from 14.1 to 13.5 s, and the run with a vendor's fault gained nothing |
| A network in the file's order is not copied, and folders' names are remembered | 7.1 s | 6.5 s | Reading an inventory of 4,000 groups |

## Sharing a run

A run numbers its nodes by their places in the network file. It takes from the network only the links and each fault model's units, spans and routes, by place.
`Problem.design` is a digest of just those. A run's key is the design, with each origin's problem, plan and ranks by place. So two answers with one key would put the same input on the nodes, but for their names.

| Option for the key | Outcome |
|---|---|
| The origins' problem ids with the plans, which need no new field | Rejected. An id covers only the union of all models' placements, and each model has a storm of its own |
| A canonical order of the whole network, so that files in another order share too | Not built. Alike nodes are told apart by the file's order, so such answers often have other plans by place |
| **The design, in the file's order** | Chosen. A request without one, from an earlier format, keeps its key by names, so old logs replay as they did |

An answer shows the run under its own names, and `ran_as` has those in the logs. A dossier says so too. A single request that comes to wait for a batch's run takes the job over, or it would hear of the end only after all the batch's news.

## What gained nothing, or too little

| Option | Gain |
|---|---|
| All of a run's nodes on one core | None, although it halved the machine's turns. So the cost follows the votes and deliveries, and not the wakeups |
| Players that test their rules lazily (`live_lazy_players.patch`) | 24% of the drills' play under a vendor's fault, and 6% dearer on common plans |
| With liars, no connection on which no rule sends or listens | Not built. It is 12% of the handshakes, or 2% of a run |
| Less collecting of garbage between a node's lives | Not built. It takes 1.3 ms a life |
| Counting a plan's messages with masks | Not built. It is a fifth of writing the plans' files, and under 1% of a fleet |

I had expected a timer behind a run that took about 10 s on 504 workers. Forty runs of that request's plans took 0.8 to 4.2 s, as the machine's load changed, and none stood out from its neighbours.
Such a run needs up to 6 CPU seconds, two thirds of them for the drills and the calm, so it may only have shared its machine. That was not confirmed.

## What stands in the way

These changes save about a sixth of a fleet's CPU time, and the target needs two fifths. The search is over half of what remains.
Each one-off still needs its own live run, in which every origin broadcasts twice through the real controller. Only a quicker controller, or a weaker run, would make that much cheaper.
