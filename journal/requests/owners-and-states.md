# Who owns what in a search on a network

Eight wrong answers and hangs had one cause. What belongs to a request, or to its limits, was kept on the search that all requests for an origin share.

| Owner | What it has |
|---|---|
| The problem | The record in the ledger, and which proofs have ended |
| The aim: the limits on delay and sends | Effort, the best plan, rounds and seeds, and the unproven finds |
| The request | Pricing, its first turn, the proofs of its installed plans, what was given up, its patience and its warnings |

A request's state at an origin is stored nowhere. Two tables of transitions record what its own tasks have done, and `Stake.state` reads the state off those and off the aim. A third table says which states may close a request.
Only four may do so without a plan.

## Options

| Question | Option | Why, or why not |
|---|---|---|
| Whose is the effort? | Each request's, in the problem's record | Hundreds of groups of one design would each be written with every save, and each need a search of its own |
| | **The aim's** | Chosen. A search within the same limits serves them all |
| Whose are the finds? | The request's that made them | A fleet replaces an overdue request by one that waits for the first one's finds |
| | **The aim's** | Chosen. A request may wait for a find that a rival with the same limits made, which costs only time |
| A batch leaves a slow proof | Mark the search as not ripe | Every later run of the fleet would search and wait again, and never get the plan |
| | Let the proof run on | It would take a core from the fleet, which is why the batch stops waiting |
| | **Start it again when workers are idle** | Chosen. It repeats at most 12 CPU-seconds |
| Who gives an origin up? | The first request whose patience ends, for all | A request for 16 origins has less patience for each than one for a single origin |
| | **Each for itself** | Chosen. Nothing is stored, so the `spent` marks of earlier releases no longer count |

## The test

Rival requests on one origin run through cancels, disputes, restores, takeovers and restarts. Each answer is compared with the same question alone after the same disputes. All five groups of seeds fail on the earlier scheduler.

It found a fault in the first version. The search for a lost find was limited by the aim's seconds, and turns so short that they fell between two readings of the clock added none. So 7 of 160 runs did not end. That search is now limited by CPU time.

A wrong guess was that a batch must have exactly the warnings that it has alone. It may rightly warn of a rival's cheaper find, or of one that was disputed while its proof ran.

## Cost

`benchmarks.network_fleet --groups 24` ran on two or three workers of a busy machine, so only CPU time and prices can be compared.

| | Runs | Workers' CPU-seconds of search | Price against 0.7.0 |
|---|---|---|---|
| Before | 7 | 45 to 50, mean 47.9 | 1.007 to 1.019, mean 1.012 |
| After | 5 | 45 to 49, mean 46.4 | 1.010 to 1.019, mean 1.016 |

Both differences are within the spread between runs. That fleet has no hopeless origin and no slow proof. A hopeless origin can take 20 CPU-seconds more, for its one long turn. A proof that a batch has left takes idle workers.
