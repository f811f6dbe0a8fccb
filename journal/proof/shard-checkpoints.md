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

## What stands in the way

- A machine that dies in silence is noticed after 5 s, and with thick borders the work of those seconds is done twice. Senders still hold the batches that it never acknowledged, and could give them to the adopter. That was not built. Ten simulated workers with thick borders and such a death every 2.5 s were stopped before they ended.
- The check can end only at a moment when every range has an owner. So kills must be further apart than it takes to fence a worker and load its ranges, for at least a moment.
- `shard/` grew from 2,300 lines to 3,300. Only about 40 lines of the old recovery could go, since the new one is built on its tenures and borders.
