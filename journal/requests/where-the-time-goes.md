# Where a fleet's time goes

## The question for many machines

At full size, which is 4,000 groups on 500 workers, do the workers compute or wait, for what, and why are the last groups last?

One machine cannot say. Its 32 cores are always the limit, and stand-in workers neither search nor prove, so their writes and their tails are guesses.
The smallest cluster that answers it has 63 worker machines of 8 cores, five replicas, two coordinators, and one machine for the learner and the command.
It is asked once before the scheduler hands out whole groups, and once after. The second time also asks how long other engineers wait meanwhile, and what it costs if the leader,
the active coordinator and a tenth of the workers die.

The third and fourth times ask what the second left open. With slow proofs bounded, cheaper writes and fewer of them, is the tail gone, do the workers still wait for the ledger, and do other engineers now pass?
Both use a fleet that nothing was tuned on (`--seed 7`). The third leaves time to mend what it finds, and the fourth confirms the release.

The times after release 0.9.0 ask about 4,000 requests from 50 engineers' batches, which no command paces. Where does their time go before the centre is changed, and after? Does an aged ledger on slow disks
still collapse, and is anything lost when the leader, the active coordinator and a tenth of the workers lose power at the peak? The cluster is the same, with replicas and coordinators of 4 cores.

## The method

`benchmarks.timeline.sampler` runs on every machine, and reads the kernel's accounts twice a second. `benchmarks.network_fleet --timeline` records when each
request was saved and answered, and proves every answer again. `benchmarks.timeline.table` joins those with the workers' logs. Each run starts from an empty ledger.

The machines are virtual and joined by tunnels, and their processors may differ by up to a factor of two. The replicas have 4 cores each. Each column is one run.

## Before whole groups, at 4ce602bd

| | 400 groups on 504 workers | 4,000 groups on 504 workers |
|---|---|---|
| It took | **65 s**, and the last answer came at 45 s | **It did not end.** It was stopped at 468 s, after 1,137 live runs |
| The limit with this search | 15 s | About 150 s |
| The limit with no search | About 2 s | About 12 s |
| Requests saved: half, 90%, all | 5.8, 6.7, 6.8 s | 2,244 saves, repeats included |
| Workers end pricing: half, 90%, all | 16.8, 35.3, 35.6 s | |
| Workers end proving | 41.7, 43.3, 43.9 s | |
| Workers end live runs | 39.5, 44.2, 44.8 s | |
| Requests answered | 37.7, 44.1, 44.7 s | |
| Workers' cores up to the 90%: computing, the kernel included | 37% | 25% |
| Sending, and waiting for disk | Under 1% each, for 2.9 GiB | Under 1% each, for 49 GiB |
| Idle while a replica is saturated | 35% | 44% |
| Idle while the coordinator is saturated | 21% | 25% |
| Idle otherwise, or taken by the host | 7% | 6% |
| Why the last were last | They waited for the ledger. The last tenth had 62 CPU s of search against 25, and 28 of its 39 groups had `byzantine:1,crash:1` on nine nodes, as one common design has | The ledger changed its leader at least ten times |

The first limit is the workers' 7,500 CPU seconds over 504 cores, and ten times that for 4,000 groups, which have ten times the one-offs.
The second counts only what is promised: a live run of 1.0 s, about three proofs of 0.1 s, and 0.15 s of preparing and vetting for each group. That is 1.2 s
on 504 cores for 400 groups, and no group can take less than its own chain of about 2 s. A process is called saturated while it uses over 0.8 of a core.

The workers mostly waited, so the remedy is to change how they coordinate. There was hardly a tail. Then they must be given less to do, since 87% of their CPU time is in the process that searches.

### The hard case: the ledger collapses

Release 0.7.0 took 33 s on as many workers, on another day's machines. One machine never showed the difference, because its workers cannot outrun its ledger.

1. The scheduler had each new best plan proved and saved: 4,864 jobs for 1,122 searches. Three in four were stopped before they ended, for a better plan.
2. The leader's vetting processes fell behind. A command's limit of 10 s counted its time in the queue, so a long queue looked like a hung process.
3. The leader then killed the processes, and vetted the whole queue on its own threads. It used 1.2 cores and sent nothing for 35 s.
4. It lost the lead. Every client sent its command to the next leader, which went the same way. With 4,000 groups that never ended.

No answer was wrong: all 4,847 plans of the smaller run were proved again.

### What one run's prices can show

This commit has 0.7.0's search, and its mean price was 1.000 times 0.7.0's. Yet 34 of the 400 groups were over 5% dearer, and the worst by 55%.
So "at most 1 group in 100 is over 5% dearer" asks for a search that is steadier than the old one, and not only as good.

## With whole groups and the library, at 4e732686

The machines are new ones of the same sizes. In the second column another engineer asks for a new network every 4 s, each under their own token. In the third, the leader,
the active coordinator and 48 workers are killed at 32 s, and do not come back.

| | 400 groups | 4,000 groups | 4,000 groups with faults |
|---|---|---|---|
| It took | **59 s** | **174 s** | 191 s |
| The limit with this search | 7 s | 54 s | 53 s |
| The limit with no search | About 2 s | About 12 s | About 13 s |
| Requests saved: half, 90%, all | 2.0, 3.1, 4.4 s | 15, 28, 31 s | 13, 23, 27 s |
| Workers end searching: half, 90%, all | 17, 19, 21 s | 86, 161, 161 s | 85, 87, 89 s |
| Workers end proving | 13, 20, 58 s | 83, 161, 169 s | 81, 89, 186 s |
| Workers end live runs | 10, 20, 58 s | 73, 87, 170 s | 74, 74, 188 s |
| Requests answered | **9.6, 13, 58 s** | **55, 71, 170 s** | **55, 73, 187 s** |
| Workers' cores up to the 90%: computing, the kernel included | 34% | 60% | 58% |
| Sending, and waiting for disk | Under 1%, for 1.7 GiB | 1%, for 17 GiB | 1%, for 17 GiB |
| Idle while a replica is saturated | 42% | 18% | 15% |
| Idle while the coordinator is saturated | 4% | 5% | 14% |
| Idle while the command reads the inventory and submits it | 8% | 12% | 9% |
| Idle otherwise, or taken by the host | 12% | 4% | 4% |
| Why the last were last | More work: one proof of 40 s | More work: about 200 slow proofs | The same, with proofs of up to 112 s |

The first limit is the workers' CPU seconds (3,480, 27,400 and 24,200) over their cores. Nothing collapsed, and the calm runs kept one leader throughout.
In the smaller run, prices were 0.993 times 0.7.0's, and 6 groups of 400 were over 5% dearer.

Four things now stand in the way, the largest first.

1. **The tail is slow proofs.** 99% of the groups were answered by 21 s and 87 s. The last three of each large run had a lying vendor beside a crash. Their cheapest
   wirings have too many sets of senders for the checker's sweep, and one worker proves each for up to two minutes while 500 are idle. Since this run, a batch
   that has a plan waits only 3 to 12 CPU seconds for such a proof, and an origin's search is capped. That has not been timed on many machines.
2. **Writes queue.** Tasks of the 4,000 groups spent 28,600 s waiting for their writes, and 21,400 s searching. A write took 4.6 s on average. The leader's own process used 109 CPU seconds,
   or 27 ms a group, where one machine's stand-ins had shown 12. Vetting took another 310 CPU seconds on the five replicas, which have 20 cores.
3. **Other engineers waited behind those writes,** since a replica vetted all costly commands in one line. While the queue lasted they waited **10 to 17 s**, and
   from then on 1.5 to 8.5 s. The target is 5 s. A batch's plans now let other commands pass, which has a test and has not been timed on many machines.
4. **Idle workers multiply the writes.** For 400 groups they ran 2,025 tasks and 1,578 writes, against about 420 writes on 32 cores. The leader was then saturated for
   42% of the workers' time. Spare seeds should save only what beats the plan that is already saved.

The faults cost 2 s at the 90%, and the whole run took 1.1 times as long.

## The release, at 83eebb36

These fleets have seed 7, which nothing was tuned on. The replicas now have 8 cores each, since the followers vet. The first column of each pair is d310f94b, on machines of which some or all lacked AVX-512, and the second is 83eebb36, on other machines, of which all had it.
So a pair does not show the gain of the code between them. Another engineer asks every 4 s beside the larger fleet. In the last column the leader, the active coordinator and 48 workers are killed at 28 s.

| | 400, before | 400 | 4,000, before | 4,000 | 4,000 with faults |
|---|---|---|---|---|---|
| It took | 33 s | **33 s** | 91 s | **81 s** | 89 s |
| The limit with this work: the workers' CPU seconds over their cores | 7.0 s | 2.5 s | 35 s | 26 s | 28 s |
| Requests saved: half, 90%, all | 3.3, 4.9, 8.2 | 2.3, 2.5, 3.4 | 14, 18, 19 | 13, 16, 18 | 18, 23, 26 |
| Workers end searching | 20, 23, 25 | 4.8, 7.7, 26 | 72, 74, 77 | 44, 61, 70 | 64, 70, 74 |
| Workers end proving | 6.3, 22, 30 | 5.0, 6.4, 30 | 54, 70, 85 | 44, 58, 74 | 52, 64, 77 |
| Workers end live runs | 8.9, 13, 32 | 6.1, 11, 32 | 52, 57, 87 | 44, 51, 75 | 68, 69, 79 |
| Requests answered | 7.0, 11, 32 | **6.5, 11, 32** | 36, 54, 87 | **33, 49, 75** | 47, 67, 79 |
| 99% answered | 17 | 20 | 57 | 52 | 69 |
| Workers' cores up to the 90%: computing, the kernel included | 31% | 29% | 65% | 66% | 50% |
| Sending, and waiting for disk | Under 1% | Under 1% | 1% | 1% | 1% |
| Idle while the command is saturated | 18% | 14% | 19% | 19% | 19% |
| Idle while a replica or the coordinator is | 24% | 22% | 12% | 9% | 23% |
| Idle otherwise, or taken by the host | 26% | 35% | 5% | 7% | 8% |
| Other engineers: median, worst | | | 5.5, 9.2 s | 4.5, **8.9 s** | 5.2, **18 s** |
| Why the last were last | More work | More work | More work | More work | More work, and tasks done again |

The faults made the run 1.1 times as long, which meets its target. The other three targets are missed, and this is what stands in the way.

1. **One group's own chain.** A search is serial, and the 400 groups need only 2.5 s of the cluster. The last group had 16 nodes and a lying vendor beside a crash. Each of its origins was searched for 4 to 8 s and proved for 2 to 3 s,
   in three waves one after the other. The common ring of 15 ended at 20 s. Even the median group, whose chain is about 4 s, ends after 6 s, since the command needs 2.3 s to start, read and submit. In the large runs, the last five all had that vendor's fault.
2. **The command reads the whole inventory before it asks,** since one row can put any group in doubt. That took 11 s for 4,000 groups, and the report took 5 s more after the last answer.
   I profiled the reading for a cheap gain and found none: a quarter lists placements, a quarter parses network files, and the rest is spread thinly. Reading the networks in a pool of processes could save about half.
3. **The centre takes about 100 groups a second,** which is 40 s for 4,000. [The write queue's entry](write-queue.md) has its profile.
4. **Other engineers' own requests take 4 to 6 s on an idle cluster,** as the first ones of each run show. The batch adds up to about 4 s, and a takeover about 10.

With no tail at all, the large run would end at about 57 s.

## On 32 cores

These are three runs each on a calm machine, of 400 groups of which two thirds face no liar. Stages are in seconds of wall time, summed over the workers.

| | Tasks alone, at 46c626dc | With half a library, at 7594e27a |
|---|---|---|
| It took | 95, 95 and 99 s | 54, 58 and 59 s |
| The limit with that search, which is the machine's CPU time over 32 | About 68 s | About 37 s |
| Requests answered: half, 90% | 39 to 46, 55 to 59 s | 26 to 27, 37 to 40 s |
| Computing up to the 90%, the kernel included | 88 to 94% | 91 to 92% |
| Searching | 2,280 to 2,420 | 1,330 to 1,500 |
| Live runs | 270 to 305 | 310 to 345 |
| Proving | 130 to 165 | 175 to 185 |
| Preparing | 60 to 90 | 70 to 85 |
| Prices, over 0.7.0's | 1.06 | 1.005 |
| Why the last were last | More work: vendors' faults | More work: one common ring of 15, searched for 70 to 110 CPU seconds |

Here the machine is busy, so it must be given less to do. All but the search already takes about 600 CPU seconds, which is the whole of what a target of 20 s allows.
With many liars, the first commit took 152 to 194 s at prices 1.17 to 1.20 times 0.7.0's, and the second did not end within 300 s, its check included.

With the whole library and the bounds on slow proofs, [the fleet with many liars](../search/shapes.md#results) took 111 and 118 s, and the other 50 s. Its searches held the workers for 2,560 to 3,000 s,
although the same searches take 656 CPU seconds one after another outside a cluster. [Most of that gap](a-fleet-on-one-machine.md) was vectors that are too wide for the benchmark's processor, and that entry has the release's accounts for one machine.

## Single requests without a network

These are three runs each of `benchmarks/mixes.py` on a calm machine of 32 cores, in turn. Nothing was done for them but cheaper live runs.

| | Typical, 0.7.0 | Typical, now | Slowest 1%, 0.7.0 | Slowest 1%, now |
|---|---|---|---|---|
| A tight budget | 1.09, 0.98, 1.13 s | 1.06, 1.00, 1.04 s | 2.86, 1.77, 2.93 s | 2.73, 1.64, 2.84 s |
| A burst of 200 | 3.62, 3.70, 2.45 s | 3.44, 3.51, 2.40 s | 5.92, 5.48, 5.48 s | 5.54, 4.77, 5.08 s |

The slowest nearly all ask for `byzantine:2` and `crash:3` together. The dearest answer of a burst was 10.5, 18.4 and 15.8% over its record, against 9.2, 11.1 and 9.2%.

## Fifty engineers' batches, from 0.9.0 to 0.10.0

`benchmarks.timeline.planners` sends 4,000 requests with 1,100 designs in 50 batches at once. Load A (`--seed 1`) was profiled, and its slowest requests were studied. Load B (`--seed 2`) was held out, though its logs were read once.
The replicas and coordinators have 4 cores each. Each column is one run, and only the last two ran on the same machines. The limit is the workers' CPU seconds over 504 cores.

| | A, 0.9.0 (cc80bdd0) | A, 12612723 | A, ab7e4494 | A, 0cc9d342 | B, 0cc9d342 |
|---|---|---|---|---|---|
| What was new | | Followers serve workers, lanes, cheap reads | Shared live runs, shorter proofs, fewer writes | Tasks are cut without waiting for the sharing of workers | |
| It took | 96 s | 62 s | 41 s | **49 s** | **45 s** (74 in 0.9.0) |
| The limit | 23 s | 18 s | 17 s | 17 s | 17 s |
| Requests saved: half, 90%, all | 4.8, 9.0, 10 | 3.5, 6.5, 8.8 | 5.6, 9.4, 13 | 2.8, 4.3, 5.5 | 2.2, 4.4, 6.1 |
| Workers end searching | 38, 91, 92 | 42, 51, 57 | 35, 36, 39 | 24, 27, 48 | 26, 28, 41 |
| Workers end live runs | 37, 44, 96 | 43, 46, 62 | 31, 36, 41 | 24, 27, 49 | 24, 27, 45 |
| Requests answered | 26, 40, 96 | 29, 43, 62 | 19, 34, 41 | 16, 24, 49 | 16, 24, 45 |
| Answers received | 34, 45, 96 | 31, 44, 62 | 21, 35, 41 | 20, 25, 49 | 18, 26, 45 |
| Cores up to the 90%: computing, the kernel included | 71% | 62% | 59% | 84% | 79% |
| Sending, and on disk | 1%, 20 GiB | 1%, 20 GiB | Under 1%, 7 GiB | 1%, 6 GiB | 1%, 6 GiB |
| Idle while the coordinator is saturated | 23% | 7% | 39% | 7% | 15% |
| Idle while a replica is | 4% | 27% | 0 | 4% | 3% |
| The coordinator's loop, and the leader's, ms a request | 14, 15 | 8.9, 11 | 8.9, 7.1 | 6.5, 7.0 | 6.8, 6.7 |
| Why the last were last | One proof of 41 s | More search | They waited for the coordinator | More search | More search |

The bystanders' requests count in the workers' CPU seconds. In the first column they went on after the 90%, which is why workers seem to search until the end.

| Then, on the same ledger | 0.9.0 | 12612723 | ab7e4494 | 0cc9d342 |
|---|---|---|---|---|
| A burst of 49,000 is saved, and received | 60, 115 s, with a new leader | 16, 43 s | 16, 45 s | **14.5, 33 s** |
| Other engineers beside it | 19 to 43 s | 6 to 20 s | 5 to 38 s | 4.2 to 8.4 s |
| Load B, with about 30 fsyncs a second | No end in 200 s, and "no quorum" | 82 s, with a new coordinator | **No end in 170 s.** A second try, with load A, took 44 s | **48 s** |
| The coordinator's and a replica's most MiB | 1,403, 779 | 639, 455 | | 458, 444 |

Other engineers' ten requests took 1.2 to 5.4 s alone. Beside load B each took at most 0.9 s longer, and at most 1.9 s longer on the aged ledger with slow disks. Beside load A, two of ten took 2.2 and 2.5 s longer.
Those beside the burst were not timed alone, but the slowest are surely over 2 s longer.

**Faults.** At ab7e4494, the leader, the active coordinator and 48 workers lost power about 20 s into load B, and the first two came back 15 s later. The run took 56 s. All five replicas then lost power, and all 4,000 answers were unchanged.

**Answers.** Load B's prices were 1.000 times 0.9.0's, as a geometric mean, with 27 requests over 5% dearer and 17 over 5% cheaper. The plans of its three finished runs at these last two commits were proved again in 63 slices.
Of those, 58 passed, and five had not ended when their two minutes were up.

**The run that did not end.** All tasks and live runs were over within 75 s, and no log had a warning, but a reader never got its last answer. The ledger was wiped before anybody asked which request was open, which was a mistake.
A simulation then found [a hang with the same signs](../bugs/request-misses-the-end-of-its-proof.md), and it is fixed. That it was this one is likely, and not shown.

### Wrong guesses

- The first profile of 0.8.0 blamed saving. By 0.9.0, the followers already validated a batch's plans, and more than half of the run was one request's tail.
- Moving the workers' calls to the followers did not help the 90% at first. Every replica applies every command, so the followers were saturated in the leader's place, and the stage `wait` rose from 1,700 to 13,900 s. Only fewer commands helped, which shared live runs and shared preparations gave.
- The quickest run, 41 s, had the slower centre. Its tail happened to be short.

### What stands in the way

The run takes 2.6 to 2.8 times its limit, against a target of 2. **It is all tail now.** 99% are answered by 28 s, which is 1.65 times the limit, and the last five requests take the last 10 s. They are mostly 15 or 16 nodes under a lying vendor beside a crash,
whose origins are searched in serial rounds while 490 workers are idle. Behind that, the coordinator's loop and each replica's are within a tenth of saturation while the load lasts, at 6 to 7 ms a request, and their profiles are flat.
