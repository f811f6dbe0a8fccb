# Leads about the ledger and sharded checks

The scripts are in `journal/bugs/scripts/operator7` at 3b2959cd, and run real processes on one machine, each on a loopback address of its own.

## Tried now

| Lead | How | Result |
|---|---|---|
| A ledger from a fast clock may outrank a later one | `fast_clock_outranks.py` | True. [One case is fixed, and the other cannot be](../bugs/fast-clock-outranks-later-ledger.md) |
| `restore` may accept a set-aside folder that was emptied for room | A test on real files, with no replica running | True if its `floor` is 0. [Fixed](../bugs/emptied-aside-is-restored.md) |
| Checks and proofs forget absent workers | `long_absent_workers.py`, with a check. A proof now gets the same count, and was not run | `inconclusive` before [the fix](../bugs/check-forgets-long-absent-workers.md). After it the check waited and was verified, and a second ended once the absent had been drained |
| A deposed director with a fast clock keeps its check, and a rolling restart counts as eight deaths. Both had been fixed with no run of a whole cluster | `directors_in_turn.py` | Verified after a paused director that was a day ahead and nine restarts, with the calm run's 88,462,628 states |

## Tried earlier

| Lead | Record |
|---|---|
| A lost table file, or a rotten `meta` or log | [Fixed](../bugs/reread-misses-files.md) |
| A move to `localhost` | [Fixed](../bugs/slips-around-moves-and-credentials.md) |
| Three retired folders beside two empty ones | [Fixed](../bugs/retired-folders-start-a-rival.md), and [again for a new list](../bugs/three-move-on-the-new-list.md) |
| Moves that could not be saved | [Fixed](../bugs/moves-and-restarts.md) |
| Moves that name no ledger | [Fixed](../bugs/foreign-moves.md) |

## Not tried

No sharded check has met a fault on separate machines. `shards_walk.py` cuts and kills its workers on one.
