# The promises on separate machines, for release 0.6.0

**The question.** The last recording on separate machines was of release 0.4.0. Since then the scheduler was replaced, the rules for a cold start changed, and network requests and training were added.
On one machine a power loss is imitated, and a killed process closes its connections. Do the promises hold when machines really lose power, and their connections just fall silent?

Twelve small machines answer that: five replicas, two coordinators, the learner, the recorder and three machines of workers. More would add load, but no new kind of fault.

**The run.** Commit 0bd8ea5e ran on 38 cores with 18 workers, under `chaos record --seconds 255 --seed 4401`. It was run once, with 17 faults.
All five replicas lost power together twice. So did both coordinators, all workers and the learner, at other times. Three replicas lost power within five seconds, and of those one came back on an old copy and one on an empty folder.
There were also two partitions, one of them in one direction only, two pauses, a lossy network and a slow disk.

**The result.** `chaos check` found 17 of its 18 promises held, in 50,822 calls. None of 60,947 acknowledged verdicts was lost, and the longest wait for a write was 7.3 s.
The first promise, that a pass has balanced accounts, held for all 7,127 passes, of which 101 were sharded. But it is reported as untested, because the history shows no sharded check that met a worker's fault. Only runs on one machine cover that case.

The history was too large to copy back, so only the judge's output was read. The machines were held for about six core-hours.
