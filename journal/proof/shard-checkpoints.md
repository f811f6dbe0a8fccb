# Checkpoints for sharded checks

## The problem

A check of 113 million states took 28 s on four workers. With one of them killed every 2 to 4 s it had no verdict after 150 s. [The recovery](shard-recovery.md) started a lost range empty,
so the survivors made its states again, and with thick borders that was a pass over everything. A check that lost all its workers started again.
[An earlier trial](../bugs/shards-have-no-checkpoint.md) of checkpoints had been dropped, because it did nothing for thick borders and little when workers came back one by one.

The targets were at most 3 times the calm time with a tenth of the workers killed in each tenth of it, at most a fifth of the work done again after all restart, and at most 15% when calm.

## Options

| Option | Cost | Outcome |
|---|---|---|
| One cut across all shards, to which all go back | A barrier at each cut. No cut can be made while any shard is lost, and one bad file loses everything. | Not built. With kills closer together than a recovery, no cut would ever be finished. |
| Senders log their batches until the receiver has saved them | About ten successors of 20 bytes for each state with thick borders: 80 MB a second for each shard. | Not built. |
| Each range saves alone, and settles with the others from the start | A pass over all borders at each loss. | The earlier trial: 1.8 expansions a state with thick borders, with or without it. |
| The receiver takes the sender's saved tally as its own | No marks are needed. | Not built. A batch that was dropped before the checkpoint would no longer unbalance the accounts. |
| Each range saves alone, and puts a mark in its streams | Two short messages for each pair of ranges at a change of hands. | Chosen. The old recovery is the case in which the only shared mark is the start, so there is still one recovery. |

The first two rows are arithmetic. Copies go to a second worker, and a range is only ever given to a worker that has its file. That needs one transfer, from owner to backup, and no way to fetch.

## Why a file may count toward a pass

The earlier objection was that a head which claims that all its states were expanded passes. That takes a forged head, with a matching digest and a matching `expanded` checksum. The tally is the kernel's own and is saved
as it is, so a bug that loses a frontier, or damage that gets past the checksums, unbalances the accounts. `tests/shard/test_checkpoints.py` plants such bugs. Whoever can forge a worker's files can also change its program, and the re-checker must still agree.

## What went wrong on the way

Thin borders met the targets at the first try. Thick ones did not, for these reasons. The machine was heavily shared, so expansions a state are the steadier figure.

| Finding | Change | Effect |
|---|---|---|
| We took the gap between saves for the cost of a loss. In fact all that the others expand while a range is away must be expanded again for it. | A refused connection fences a worker at once. | Ten simulated workers with a kill every 2.5 s went from over 2.4 times the calm time without an end to 2.39 times with one. |
| Backups queued behind up to 32 MiB of states. At the first kill, 11 of 16 were too old to use. | Backups and asks have a second link. | None of 16 was. |
| A worker that came back loaded its share after the move, which kept a whole share away for as long as that took. Moves also came in two or three rounds, and took the ranges that had just been adopted. | The heir loads first, takes all its ranges in one round, and gets those that have been still longest. | Four simulated workers: 2.6 to 3.0 times the calm time became 1.5 to 1.7. With no such moves at all it was 3.0 to 3.4. |
| We expected that a pass which waits for more saves would serve more losses. | It waits for one. | With 1, 3 and 8 saves: 1.76, 1.84 and 2.18 expansions a state. A range that is owed states hears no marks, so waiting makes the next loss dearer. |
| Fencing early when the others were only held back | Dropped. | On a lossy network it fenced healthy shards until a range had changed hands 250 times. |
| The old owner became the backup after a move. The most loaded shards then adopted the most. | Backups go round the members. | Not measured alone. |
| A backup with a full disk was sent its pieces at every save, so no shard was ever idle. | It is tried again only after work. | The check ends. |
| With 20 simulated workers and a kill every 1.25 s, the search was done after about 70 s, but the end was never seen: some heir was always loading, or some backup on its way. | Neither keeps a shard from being idle, and no range moves when under a quarter of a second of work waits. | It ends after 83 s. Without the last rule it had not at 90 s. |

The coordinator gave a check up after eight deaths, and forgave one for each 5% of growth. With thick borders the last 5% of the states take about a quarter of the time, so on a dozen workers or more the target's kills would have ended the check.
It now forgives one for each 0.1% more states expanded. A check that runs its machines out of memory soon expands no more, and is still given up.

## Figures

`python -m benchmarks.shard.kills` makes these runs, and demands the count and checksum of the calm one in each. A killed worker is back after 2 s. The spaces are Bracha's under `byzantine:2`,
with `--reduce order` for thin borders and `placements` for thick ones. Each figure is one run, and all but the last row are from before the last change above.

Time over the calm run's, and in brackets the expansions for each state:

| Run | Calm | Kills | Kills, with empty disks | All restart at 80% | The same, one by one |
|---|---|---|---|---|---|
| Simulator, thin, 10 workers, n=12 | 27.7 s (1.04) | 1.20 (1.05) | 1.29 (1.11) | 1.03 (1.05) | 1.24 (1.07) |
| Simulator, thick, 10 workers, n=7 | 24.5 s | 1.61 (1.21) | 1.61 (1.21) | 1.12 (1.04) | 1.36 (1.07) |
| Processes, thin, 4 workers, n=15 | 30.5 s | 1.14 (1.01) | 1.14 (1.02) | 1.22 (1.03) | 1.27 (1.01) |
| Processes, thick, 8 workers, n=10 | 75 s | 2.29 (2.34) | | 1.13 (1.14) | |
| Simulator, thick, 20 workers, n=7 | 24.0 s | **3.5: a miss** (2.25); 3.3 in bursts | | | |

The processes shared 32 cores with a load of 50 to 170, so their times are rough. The thin run's kills were paced by a calm run of 42.6 s, and are compared with the faster one.
An earlier thick run with kills took 2.01 times its calm 98 s. No thick run on processes was made at the higher rate of kills that a quiet machine's calm time would set.

On a whole cluster of four workers, the check of the first paragraph took 31 s when calm, and 63 s through 18 kills, which is twice the target's rate. With all four killed at 73% it took 36 s.
Their checkpoints then held 338 MiB, and none was left afterwards.

Saving, backups and marks took 3.5% of a shard's processor time with thin borders and 7% with thick ones, by timers round those calls. Whole runs with and without checkpoints differed
by less than the noise: from 6% less processor time to 19% more, and 6% more in the quietest pair. Under a plan of 200 shards, opening the streams took a shard 0.4 s once, and a round of marks 0.08 s in every 3 s. No run on many machines was made.

500 of 500 further seeds of `python -m benchmarks.shard.simulation`, whose storms now also damage disks, ended as one process does.

## Where the time went with thick borders

A change of hands makes every shard expand again all that it expanded since the range's last mark, however few ranges moved. So the cost is the number of such passes times their length. We logged each grant's debt.
These are simulated runs of 20 workers (`--workers 20 --n 7 --reduce placements --simulate 2`), as times the calm 24 s. Seeds differ by as much as most single changes do.

| One kill every 1.2 s | Seeds 1, 3, 4 | Outcome |
|---|---|---|
| Before | 3.20, 2.74, 2.68 | Some shard owed over 1,000 states for half of seed 1, and never caught up |
| Streams stay in order while they are repaid, and are marked on the way | 2.79, 2.39 | Dropped. With the next two rows it gave 2.20, 2.09 and 2.19, no better than without it, and a loss with no checkpoints rose from 1.34 to 1.75 expansions a state. It is `benchmarks/alternatives/shard_streams_in_order.patch` |
| And a pass waits until all adopters have asked | 2.39, 2.24, 2.39 | Kept. Each ask had begun its own pass, so a state was expanded up to four times |
| That wait alone, and a target remembers marks 8 and 16 saves apart | 2.29, 2.09, 2.19 | Kept. A backup that was two saves behind shared no mark with its targets. Its range then owed its whole border, and again at each further kill. Such grants fell from 5,000 a run to 3 |
| The third row, and heirs take over only together with a loss | 2.29, 2.43, 2.91 | Dropped |
| The third row, and each owner's backups are spread evenly | 2.09, 2.39, 2.50 | Dropped |

A backlog a quarter as large after losses cut the states repaid for each kill on real processes from 4.5 to 3.3 million. But the run was slower, on a machine too busy to say why, so that was dropped too.

When a tenth of the workers die at once, some range nearly always loses both its copies, and is away until they return.

| Two kills every 2.4 s | Seeds 1, 2 | Outcome |
|---|---|---|
| With the two changes above | 4.05 | |
| Workers are invited 16 times as often while a range has no owner | 2.80, 3.07 | Kept |
| And successors for a range that is away are parked, not dropped | 2.99 | We expected most from this. It gained nothing while a range took a stale checkpoint rather than wait |
| The invitations, and a range waits longer for its latest checkpoint | 2.90, 3.27 | Waiting cost as much as staleness |
| **All three** | 2.45, 2.30 | Kept |
| And heirs are chosen while a range has no owner | 2.39, 3.15 | Dropped |

With all that was kept, seeds 5 and 6, which had not been tried before, gave 2.62 and 2.37 for single kills and 2.00 and 2.44 for pairs. Forty workers, killed four at a time, had not ended at 3.3 times the calm time before the second table's changes, and were not measured to the end after them.

On a calm machine, 8 real processes with the first two changes took 1.61 times their calm 41.5 s under kills, where they had taken 1.87 times 36.9 s. Those are single runs: a time limit that we had set too low cut two more pairs short.
After a restart of all they made 1.03, 1.11 and 1.07 expansions a state. Checkpoints cost 18, 8 and 10% of the calm time, in runs whose CPU time varied as much.

## Giving up after lost checkpoints

A check whose checkpoints were wiped had to pass its most states ever before any death was forgiven, so eight kills from outside ended it. Forgiving any try that gets beyond its own start would never give up a check
that runs its machines out of memory, since that too makes progress from each checkpoint. So a death is forgiven once the check passes its peak before that death by 2% of its most states. Deaths near a ceiling are never passed, and add up.

## A wait that never ended

A range that has lost both its copies waits for them, and only the director timed that wait. So each new director began it afresh. In [a recorded run](../testing/last-check-of-0.8.md#the-check-that-stayed-open), a check stood still for a minute with 46 of its 48 ranges saved.
In the simulator, one deleted head and a new director every quarter of the calm time stopped a check for good.

| Choice | Outcome |
|---|---|
| Do not wait once the check has as many workers as before | Not built. They may be spares, while the two that hold the range are on their way back |
| The coordinator hands the wait to the next director | Not built. It needs two more messages, and is lost with the coordinator |
| **Each shard notes for how long some range has had no owner, in a small file beside its checkpoints, and a new director counts the longest** | Kept. The simulated check ends. A wrong value only shortens or lengthens a wait |

## What stands in the way

- A pass over the border for a range that started empty leaves no marks until one source has finished it. If all workers also restart every quarter of the calm time, the simulated check above gains at each start, but takes 8.5 times the calm time. With no range lost it takes 1.4 times.
- A machine that dies in silence is noticed after 5 s, and with thick borders the work of those seconds is done twice. Senders still hold the batches that it never acknowledged, and could give them to the adopter. That was not built. Ten simulated workers with thick borders and such a death every 2.5 s take 3.09 times the calm time, which is a miss.
- The check can end only at a moment when every range has an owner. So kills must be further apart than it takes to fence a worker and load its ranges, for at least a moment.
- `shard/` grew from 2,300 lines to 3,300. Only about 40 lines of the old recovery could go, since the new one is built on its tenures and borders.
