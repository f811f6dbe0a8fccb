# Where a fleet's time goes

## The question for many machines

At full size, which is 4,000 groups on 500 workers, do the workers compute or wait, for what, and why are the last groups last?

One machine cannot say. Its 32 cores are always the limit, and stand-in workers neither search nor prove, so their writes and their tails are guesses.
The smallest cluster that answers it has 63 worker machines of 8 cores, five replicas, two coordinators, and one machine for the learner and the command.
It is asked once before the scheduler hands out whole groups, and once after. The second time also asks how long other engineers wait meanwhile, and what it costs if the leader,
the active coordinator and a tenth of the workers die.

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
