# One pipeline for sizes and networks

## The problem

Requests with and without a network were written twice in every layer: two indexes, two proof jobs, two live jobs, two workers' searches, two queues of
candidates and two sets of rules for stopping. A fix to one was often missing from the other. One example is the shared allowance that let an answer on a
network leave out a plan whose proof was merely slow. `coordinator/` and `catalog/` had 12,300 lines, and the goal is 8,600.

## What is one now

| Layer | One | What still differs |
|---|---|---|
| Records | A request is a list of origins, and a size has one. An index entry has a vector of costs and an order of nodes | An answer's stored fields, since the public JSON differs |
| Catalog | The index, the front, the winner, effort, history, saving a text, ordering and saving a live run, and the rule that closes a request | What counts as untried, how an answer is drawn and shown, and that plans are fixed for their run |
| Worker | The search's loop and advice, the proof job for candidates, offers, resized texts and repeated proofs, the live job, and the searchers' interface for targets and bars | Resizing and pricing, the form of a seed, and how each referee judges a candidate |
| Coordinator | The queue of candidates, phases, what a request waits for, lost finds, gains, the stopping rule, and when a proof is due | The lower bound, the allowances, and what is adapted |
| Command line | The frame of a printed answer | The protocols, or the table of plans |

A request closes when nothing is untried and its answer's live runs have their results. One difference is kept on purpose. A size's answer may not be dearer than
what the atlas holds when it is written, so it stays open during its run. If plans did, any gain at any of 16 origins would void the run.

The allowances are the numbers of 0.7.0, restated as a time and a CPU time. Giving plans the sizes' formula, a second for each 10% above the bound, would shorten
every lone search that is within 42% of its bound. That changes prices, so it belongs with the new budgets of the first step below, and was not tried.

## Rules that were removed

| Rule | Now |
|---|---|
| A proof on shards, or of a late find, was awaited for 1 to 10 s of computing, by what it would save, counted for each try | It is not awaited. The answer names the find |
| Proofs were held back for up to 3 s while another request of the family closed | Only proofs that no request needs are put off |
| A find was resized while it was being proved | It is resized once it is proven, in the job that also proves the result |
| The winner so far was run during a slow proof | It is run when the proof ends or moves to shards |
| Unchecked plans shared an allowance once one had outgrown a worker | Each is awaited while it fits on one worker |
| Sizes saved their finds by the clock, and on a crowded cluster only after 3.5 s. Plans saved by CPU time | Both save by time and CPU time, and under a backlog after 10 CPU-seconds |
| A young search had at most an even share of the workers | Only the engineers' shares decide. 0.7.0's `shares.py` has the rule |

## Measurements

### On 32 cores with nothing else running

The versions took turns, each from an empty ledger, and every answer was proved again. The three figures of a cell are seeds 1 to 3. Each row below the second changes
one thing in that row's code, which still had the even share. The names in brackets are designs in `benchmarks/alternatives/scheduling.py`.

| `benchmarks/mixes.py burst` | Mean wait, s | p99, s | Worst answer, % over the record | Decision |
|---|---|---|---|---|
| 0.7.0 | 3.27, 3.09, 3.25 | 6.8, 5.3, 4.6 | 20, 11, 13 | |
| One pipeline | 3.20, 3.41, 3.56 | 6.0, 5.5, 5.1 | 13, 8, 10 | |
| With the two earlier rules for when a proof is due | 3.03, 3.44, 3.48 | 5.9, 5.6, 5.0 | 10, 8, 8 | One rule, since the difference is within the noise |
| Without the even share | 3.15, 3.20, 3.36 | 6.2, 5.5, 5.0 | 11, 10, 11 | Removed |
| No size follows another's search (`no-following`) | 3.07, 3.74, 3.39 | 6.1, 6.1, 5.3 | 10, 8, 13 | Kept, narrowly: the p99 rose in all three, as it did on four workers |
| No worker returns to a search that it has in memory (`no-return`) | 2.81, 3.36, 3.44 | 5.5, 5.3, 5.2 | 15, 8, 11 | Kept, for the fleet's prices below |

| Mean wait | 0.7.0 | One pipeline | Without the rule |
|---|---|---|---|
| Six `tight` requests, s. The rule runs the winner before the search ends (`late-live`) | 1.26, 1.16, 2.32 | 1.23, 1.27, 1.53 | 1.34, 1.28, 1.88 |
| Ten `first` requests, ms. The rule closes them in the proof's write (`late-first`) | 64, 47, 47 | 51, 47, 45 | 59, 58, 52 |

Both rules gained in all three runs, and stay. In the first run of 0.7.0, the host's other tenants took 138 CPU-seconds, against 1 to 12 in the others.

| `benchmarks.network_fleet --groups 100`, unsigned | Seconds | Common designs' price | One-offs' price |
|---|---|---|---|
| 0.7.0 | 65, 57, 55 | 221.1, 225.5, 220.8 | 427.3, 417.7, 417.6 |
| One pipeline | 54, 57, 56 | 222.0, 221.9, 221.0 | 421.2, 415.9, 413.2 |
| Without the even share, and no worker returns to a search in its memory; on a noisier host | 60, 60 | 223.6, 219.0 | 424.7, 429.6 |

The mean price is 0.7% below 0.7.0's. The search's starting plans also changed meanwhile, so that is not the scheduler's gain alone. The last row is 1.2% dearer than the second.
The host may be the cause, but the return is only 17 lines, so it stays. The even share does not bind a single engineer.

**The limit of one group in 100 over 5% dearer cannot be judged from such runs.** Between a run of the pipeline and one of 0.7.0, 4 to 12 groups were over 5% dearer and 2 to 22 as much cheaper.
Between two runs of 0.7.0, 1 to 9 were dearer and 5 to 9 cheaper. Group 7 was dearer in all six pairs whose groups were listed, and deserves a look. The test needs each group's median of many runs.

**A burst may be about 10% slower than in 0.7.0.** The two calm pairs above say so. Nine more pairs ran on the noisier host, with the code of the fleet's last row. The median of their
mean waits was 3.5 s for 0.7.0 and 3.8 s for the pipeline, and of their p99s 6.1 and 6.3 s, but each version won four or five pairs. None of the rules above explains it. Live runs are 60%
of a burst and now use the new controller, so compare their CPU time first.

### On an overloaded machine

These are earlier. The load was 50 to 135 on 32 cores, so only large differences mean anything. The first five removed rules were measured together, not one by one.

| `benchmarks/mixes.py burst --workers 4`, two runs each | p50, s | p99, s | Worst answer, over the record | Load |
|---|---|---|---|---|
| 0.7.0 | 13.2, 9.1 | 39.8, 40.1 | 11%, 10% | 67 to 125 |
| **One pipeline** | 6.8, 10.9 | 33.2, 35.8 | 7.5%, 14.5% | 51 to 117 |
| The same, but no size follows another's search (`no-following` in `benchmarks/alternatives/scheduling.py`) | 9.2, 9.8 | 40.5, 53.0 | 15%, 21% | 91 to 137 |

So following was put back. A burst had about 230 jobs that resize or prove, against about 600.

| `benchmarks.network_fleet --groups 8 --workers 2`, side by side | Seconds | Workers' CPU seconds | Mean price of common designs, and of one-offs |
|---|---|---|---|
| 0.7.0 | 104 | 110 | 289.1, 643.8 |
| One pipeline | 103 | 113 | 286.5, 658.1 |

## Wrong guesses

- **A true lower bound on a shrunk text's steps is free.** It makes nearly every larger text a hope for every size. Such a shrinking is now tried only for
  a request whose winner it could beat.
- **Jobs that resize and prove can run side by side.** Each then proves texts that the other's beat, and every proven text is a source for all other sizes.
  A size now has one such job at a time.
- **The first bursts took two to five times as long as 0.7.0's, and the removed rules were blamed.** Those runs had new Python with an old native module, so
  most searches raised an error and began again. The two changes above were made while looking for the cause, and were not measured apart. Read the workers'
  logs before the figures.
- **A mechanical port of the scheduler to the new records is safe if its tests pass.** For one commit it still read a request's start from `searched`, which the
  catalog no longer set, so a `--time` request in a searched problem that was not loaded yet got no search. Only the fault tests saw it. `test_closing.py` now does.
- **Most of the lines were duplicates.** They were not. One rule for closing and one for proofs saved no lines at all, because what differed was mostly real.
- **Sizes can save their finds as seldom as plans do.** On one worker, a checked find then stood behind a slow proof, and its request stayed open. The simulator's tests caught it.

## Why the two folders still have 11,600 lines

| Part | Lines |
|---|--:|
| Steering searches: phases, candidates, allowances, resizing, pricing and idle work | 2,250 |
| Placing jobs, retries, the workers' states and shares | 1,800 |
| Hosts of sharded checks | 400 |
| The coordinator's process and its takeover | 700 |
| The service for engineers, `status` and tasks | 1,000 |
| Stored records, commands and tables | 1,550 |
| Requests and their answers | 1,300 |
| The atlas | 750 |
| Verdicts, disputes, audits and withdrawals | 950 |
| Checks, leases, cancels, and the feed of changes | 900 |

The rules that serve only speed add up to about 400 lines, and most have a measured gain. The first two steps below remove perhaps 500, and add a task's own code.
So 8,600 lines would take dropping documented features, such as the idle work on the atlas, cancelling background tasks, withdrawals or the sharing of shard hosts.

## What is left

The first two steps have since been taken: see [whole groups as tasks](whole-groups.md). In the order in which it should be done:

1. **Hand out whole groups as tasks.** `worker/indexing.py` proves and saves any text, `policy.py` gives an allowance from plain numbers, and `Offer` is the
   only command that indexes a text. A task needs a command that holds several offers, and a worker that applies `Allowance.left` to its own effort.
   Networks then need no `PlanSearch` unless a search outgrows its task. Its pricing, paging and rules for backlogs can go, with `place` and `gain` in `shares.py`.
   A task can close its request by `Requests.decide`, once the ledger has its searches' records.
2. **Prepare a request once.** `origins.submission` is the only place that does it, for both kinds. Move it into the task, and `coordinator/computing.py` goes.
3. **Find out whether bursts are slower than in 0.7.0,** on a calm host, and then measure following again. It gains little on 32 cores, for 45 lines.
4. **One allowance for both kinds,** in CPU time alone, together with the tasks' budgets. That removes `hopeless_below`, the tight budget's clock and `_runs_unstaffed`.

Format 8 is not released. Until it is, a change to a stored row needs only a change to `upgrade/rows.py`.
