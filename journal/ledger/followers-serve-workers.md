# Followers serve the workers, and the leader logs groups

## The problem

In a study of 4,000 requests on 504 workers, tasks spent 77,120 s saving and 10,865 s searching. Every write went to the leader, which sent it to a follower to be vetted, got it back and logged it alone. Each of those steps waited for the leader's loop. Reads that a follower did not answer in 0.6 s went to the leader as well, into the one queue that also held the coordinators' reads.

## The design

[The manual](../../docs/internals/ledger.md#what-followers-serve) describes it. A worker calls a follower, which vets its writes and sends them on in groups, and answers its reads after one shared read index. A backlog waits outside the log.

### What a vetter could let in

| The follower | Why nothing unvetted enters the log |
|---|---|
| Has a stale or rolled-back disk | Vetting gets the command's bytes and no store |
| Is in an old view, or was the leader | It only sends a group. The present leader gives each command its place and time, and a session applies it once |
| Runs another build, perhaps one that was withdrawn | A group carries a digest of all the Python source. The leader refuses any other, and then gets the bare command. Earlier only the format was compared |
| Was upgraded on disk while it ran | A vetting process that starts later has another digest than its replica, and vets nothing |
| Belongs to another ledger | A group names its ledger |
| Holds a write while the worker's lease ends or its build is withdrawn | Both are tested when the command is applied |
| Is no replica | Only a replica's certificate may send a group or speak for a role |

## Each change's gain

`benchmarks.ledger.saving` has 300 workers that each read a row and save 6 kB, with an application that does nearly nothing. The machine had a load of 40 to 55 on 32 cores, so only CPU times can be compared, and those vary by a quarter. Each cell has one run with quick syncs and one with 33 ms more for each.

| | The leader's ms for a read and a write | A follower's | A single client's read and write, ms |
|---|---|---|---|
| Before, single requests | 1.66, 1.08 | 0.77, 0.45 | 614, 158 |
| Before, batches | 1.22, 1.50 | 0.67, 0.86 | 163, 132 |
| Now, if workers still called the leader | 1.68, 1.35 | 0.49, 0.34 | 488, 150 |
| Followers vet, group and read | 0.66, 0.76 | 0.54, 0.62 | 101, 178 |
| Batches also share a round every 25 ms | 0.42, 0.49 | 0.36, 0.44 | 69, 96 |

`benchmarks.scheduler.full_size` has the real catalog and 500 stand-ins. The catalog and the coordinator changed between these runs too, and so did the load, so the last two columns say most about the replicas.

| After | Load | Took, s | Leader and follower, ms a request | A single read, s | A batch's read, s |
|---|---|---|---|---|---|
| Nothing | about 60 | 126 | 11.3, 11.0 | | |
| Followers, lanes and rounds | 45 | 60 | 7.6, 7.0 | | |
| The same, later | 30 | 31 | 6.0, 6.3 | 0.19 | 1.72 |
| A read index that waits for no applying, and 3 ms of a batch's reads in each turn | 36 | 38 | 6.4, 6.6 | 0.56 | 0.67 |
| One such read in a turn, and a follower that is behind holds writes back | 28 | 22 | 4.5, 4.7 | 0.16 | 0.33 |

A burst of 49,000 with 33 ms for each sync was saved in 9.9 s once its parts took the batches' lane. In the single lane it took 12 to 31 s, and the standby took over in four of six runs, probably because the coordinator's pulse stood in the log behind 50 parts.

For verdicts from 200 workers, `benchmarks.ledger.crowd` gave the leader 59 to 78 µs each, against 116 to 169 before.

On 504 real workers, two runs of the study lie before and after followers began to hold writes back. Shared live runs and other cuts came between them too.

| | Took, s | The leader's loop, CPU s | A follower's | Workers idle behind a replica | Tasks' reads and saves, s |
|---|---|---|---|---|---|
| Before | 62 | 42 | 47 to 51 | 27% | 13,894 and 2,025 |
| After | 41 | 28 | 31 to 37 | none measured | 1,373 and 1,621 |

A burst of 49,000 was saved there in 15.6 s, with no change of leader.

**Cost.** A worker now depends on its follower. If that freezes, its urgent calls lose about 0.8 s, and its batches and verdicts up to 3.5 s. Writes resume 0.5 s after the leader freezes.

## What was tried, or weighed

| Option | Outcome |
|---|---|
| One entry for a whole group | Not built. Entries already share a write, a sync and a message. An entry's own cost is a checksum, and separate ones let a turn end after 10 ms |
| A fixed number of commands ahead in the log | Replaced. Sixteen allow 200 writes a second with slow syncs, while 64 parts of a burst are seconds of work. The limit is now a time, from each role's recent costs |
| More of each turn for a batch's reads | Worse, as the table shows. Followers fell behind, and every single read waited for that |
| Leaving a follower as soon as it is behind | Replaced. When all four were, each new call first waited for a survey of all five |
| Starting all vetting processes at the first backlog | Worse. The wait for the first made a backlog, and 24 processes then started on one machine. Vetting cost 1,892 µs a verdict in that run, against 244 with one more process a second, though the load differed too |
| [Keeping 64 MiB of recent rows in a dictionary](../../benchmarks/alternatives/recent_rows.patch) | Dropped. Reading rows went from 9.4% of a follower's loop to 6.9%, the upkeep included |
| Closing workers' idle connections to the leader | Not built. They wait for news of moves, which costs 25 calls a second and 45 kB each |
| Applying at the leader only, and sending followers the rows | Not built. On 504 workers a follower's loop took 50 s, 22 of them applying, and the leader's 42. The leader would have to encode and send the rows four times, so the busiest loop would gain a seventh at best. Replicas would also no longer reach their states independently |

## What stands in the way

Every replica applies every command on one core. On the real machines that is about 5 ms a request, so 4,000 requests need 20 s whatever else is done, and a follower's reads add 2 ms. Less needs a cheaper catalog, or several logs.
