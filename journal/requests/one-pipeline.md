# One pipeline for sizes and networks

## The problem

Requests with and without a network were written twice in every layer: two indexes, two proof jobs, two live jobs, two workers' searches, two queues of
candidates and two sets of rules for stopping. A fix to one was often missing from the other. One example is the shared allowance that let an answer on a
network leave out a plan whose proof was merely slow. `coordinator/` and `catalog/` had 12,300 lines, and the goal is 8,600.

## What is one now

| Layer | One | What still differs |
|---|---|---|
| Records | A request is a list of origins, and a size has one. An index entry has a vector of costs and an order of nodes | An answer's stored fields, since the public JSON differs |
| Catalog | The index, the front, the winner, effort, history, saving a text, and ordering and saving a live run | When a request may close: `size_answers.py` and `plan_answers.py` |
| Worker | The search's loop and advice, the proof job for candidates, offers, resized texts and repeated proofs, and the live job | Resizing and pricing, and the calls into the two searchers |
| Coordinator | The queue of candidates, phases, what a request waits for, lost finds, gains, and the stopping rule | The lower bound, the allowances, when a proof is due, and what is adapted |
| Command line | The frame of a printed answer | The protocols, or the table of plans |

The two ways of closing were kept apart on purpose. A size's answer may not be dearer than what the atlas holds when it is written, so its winner is run
first. If plans were closed that way, any gain at any of 16 origins would void the run.

The allowances are the numbers of 0.7.0, restated as a time and a CPU time. One formula for both kinds would change prices, and needs a quiet machine to measure.

## Rules that were removed

| Rule | Now |
|---|---|
| A proof on shards, or of a late find, was awaited for 1 to 10 s of computing, by what it would save, counted for each try | It is not awaited. The answer names the find |
| Proofs were held back for up to 3 s while another request of the family closed | Only proofs that no request needs are put off |
| A find was resized while it was being proved | It is resized once it is proven, in the job that also proves the result |
| The winner so far was run during a slow proof | It is run when the proof ends or moves to shards |
| Unchecked plans shared an allowance once one had outgrown a worker | Each is awaited while it fits on one worker |

## Measurements

The machine was shared, with a load of 50 to 135 on 32 cores, so only large differences mean anything. The versions took turns, and every answer was proved again.
The removed rules were measured together, not one by one.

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
- **Most of the lines were duplicates.** They were not: the two folders have 11,560 lines now. Most of what is left is written once already: workers, lanes,
  shares, shards, verdicts and withdrawals. The goal needs fewer features in the scheduler, which the first step below brings.

## What is left

In the order in which it should be done:

1. **Hand out whole groups as tasks.** `worker/indexing.py` proves and saves any text, `policy.py` gives an allowance from plain numbers, and `Offer` is the
   only command that indexes a text. A task needs a command that holds several offers, and a worker that applies `Allowance.left` to its own effort.
   Networks then need no `PlanSearch` unless a search outgrows its task. Its pricing, paging and rules for backlogs can go, with `place` and `gain` in `shares.py`.
2. **Prepare a request once.** `origins.submission` is the only place that does it, for both kinds. Move it into the task, and `coordinator/computing.py` goes.
3. **Measure each removed rule by itself on 32 quiet cores,** and the two that were kept for their earlier numbers: a size that follows another's search,
   and the run of a winner before its search ends.
4. **One allowance for both kinds,** in CPU time alone. That removes `hopeless_below`, the tight budget's clock and `_runs_unstaffed`.
5. **One interface for the two searchers,** by vectors of costs, which removes `_tell` in `worker/searching.py`. Their referees are still separate.

Format 8 is not released. Until it is, a change to a stored row needs only a change to `upgrade/rows.py`.
