# When and where a winner is run

## The wait

A default request took 10 s of search and then about 1 s for the live run, during which the workers had nothing to do.

| Option | |
|---|---|
| Answer before the run | The default answer promises it |
| Run every new winner | A search has several in its first seconds, and each run takes a worker from it. Not built |
| **Run the winner so far, once, 2 s before the end** | If a better one comes, the request waits for its run as before |

| Seconds for the three jobs of `waits.py main`, one run, busy machine | Four cores | Two |
|---|---|---|
| When the time is up (`late-live` in `benchmarks/alternatives/scheduling.py`) | 11.4, 11.9, 11.6 | 11.8, 12.8, 12.2 |
| **2 s before** | 10.4, 11.0, 10.5 | 10.6, 12.0, 11.2 |

The price is one worker for up to 2 s of the search, and now and then a run that nobody needs.

## The hang

A worker had one job. Checks that started on an idle cluster could take every worker for hours, and every default request then stayed `confirming`.

| Option | |
|---|---|
| Keep some workers free of checks | Does nothing for a cluster of one |
| Displace the youngest check | It loses its work, and steady requests would keep it from ever ending |
| **Let a run that somebody waits for go beside another job** | Both are child processes, so the worker only needs a list of jobs |

Its test found another fault. A new coordinator planned for the workers in the ledger before it had heard from them, and answered each one's first heartbeat
with those empty orders. So at every takeover, workers dropped their checks and their searches, and began them again a moment later. A worker that arrives now
gets no orders until a plan has seen what it holds.
