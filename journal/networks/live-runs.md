# Live runs of plans

## The problem

Plans were proved and saved, but never run. A threshold run has one protocol, a full mesh and a key to be kept under. An answer on a network has up to 16 plans,
links that may be missing, and 10 s in all, of which the search takes 8.

## What is run

| Option | Why, or why not |
|---|---|
| A run for each distinct plan, kept under its problem | It would share runs between requests best. But it starts 16 processes up to 16 times for one uneven network. Not built. |
| One run for the whole answer | Chosen. All origins broadcast at once, and the drills of all distinct plans share frames and placements. |

The run's key is a digest of its plans, problems and ranks, with the nodes' names. Without names, groups of one design would share a run, but each would be shown a report
about another group's nodes. At 1.5 CPU-seconds, 400 runs are 2% of a fleet's 15 minutes on 32 cores.

Deployed members that have no link reach each other through relays. In a live run they do not connect at all. Votes need only the links, and the first two acts
already switch off everything else. A node then hears from no quorum, so it is told at its first start that there is nothing to catch up on. The change of epoch and the
repair are left out: they run no plan, and some fault models have plans but no quorums.

## Who orders it

For thresholds the scheduler derives the run from the front. For plans, the ledger chooses them when the scheduler says that the search is over, and stores the job.
The scheduler would otherwise have to repeat that choice, with its 5% rule, and another request's find could change the plans during the run. A new coordinator finds
the request `confirming` and the job queued. The write that saves the run closes the request. The price is that the run cannot start before the search ends.

The first version listed a plan's latest eight runs under its key. A recorded test saw a run disappear from a report, so the list now only grows.

## Delays

With delays shortened until the longest was 10 ms, `dual-hub-16` took 1.2 s on a loaded machine. A link may take 10 s, and no proof depends on timing, so a cluster now shortens them to 5 ms.
Three drawn networks of 12 to 14 nodes then took 0.32 to 0.43 s. The command keeps the true delays. Drills are never delayed.

## What was measured

- The seven example answers: 0.3 to 1.2 s at 10 ms, and 0.6 to 1.9 CPU-seconds. Every counted price was the plan's.
- `python -m benchmarks.live_plans 80`, half on only the links that the plan uses: all 205 right plans were confirmed, and blind runs caught 113 of 115 wrong ones.
- `benchmarks/interfaces/network_clients.py`, on four workers at a load of 50 on 32 cores: a first request took 10.4 to 14.4 s, of which 9.2 to 11.6 s were search. A repeat took 0.2 to 0.9 s from Python
  and 0.5 to 0.9 s from the command line. The console's page took 0.2 s, and `live` 1 s.

## Vetting

On the leader's thread, vetting a plan with 47,316 placements took 0.35 s. It holds the interpreter's lock, and a loop turn with 20 system calls took up to 165 ms meanwhile.
`Catalog.is_costly` bounds the number of placements from the terms alone, in 2 ms, and past 2,000 the command goes to the vetting processes. The median turn fell from 82 to 3 ms.
The first such command takes 1.5 s, since it starts a process.
