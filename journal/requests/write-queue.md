# Why a fleet's writes queued, and everybody behind them

## The problem

On 504 workers, [4,000 groups](where-the-time-goes.md) cost the ledger's leader 27 ms each, a write of plans waited 4.6 s, saving the requests took 31 s, and other engineers waited up to 17 s.

## The method

- The log of a real fleet of 120 groups (seed 1) was vetted and applied again in one process, on a real table.
- `benchmarks.scheduler.replayed_fleet` ran 500 stand-in workers against five real replicas and two real coordinators, while every message at the leader was counted. It now has `--copies`, which repeats the
  recorded groups under other names, and ten other engineers who each ask for one new network meanwhile. A copy needs a task and a live run, but no new plan.

The machine was shared, at a load of 40 to 80 on 32 cores, so each process got about half a core. That is about the speed of the cluster's virtual machines, and it reproduced the long waits. Wall times differ by a third between runs.

## The roofline

| ms a group | Measured | The least | How that was counted |
|---|--:|--:|---|
| Each replica applies it | 2.8 | 1.0 | The share of RocksDB and the decoder: 150 reads, 90 rows and 70 KB |
| The leader's reads for the coordinator | 0.6 | 0.3 | Five records, each decoded and encoded once |
| The leader's messages | 1.5 | 0.7 | Five calls and their share of the appends, at about 25 µs a frame |
| The leader in all | 5.0 | 2.0 | |
| Vetting 2.8 plans | 24.6 | About 15 | Half is the key. The rest of the profile is flat, and no function has over 6% |

So the leader could take 200 groups a second here, and half as many on the cluster. The target needs 67. The work itself was never the limit.

## The causes

The first two feed on themselves: the slower the leader, the more it was sent.

| Cause | Change | By itself |
|---|---|---|
| A client whose call is unanswered for 0.12 s asks who leads, and asks all five replicas if that is slow too. So 500 workers in the queue made up to 4,000 calls a second | A command that yields, or is bulk, asks every 2 s | For 400 groups, 14,800 such calls became 2,800, and the median write took 1.1 s instead of 2.8 |
| The coordinator asked again every 0.15 s to close each request until it read that it had closed, and put up to 384 in one command | It waits until it has read that command's changes. A command holds 384 origins, and single requests go first | Applying these commands fell from 6.8 to 2.5 s for 3,800 groups. The others' longest wait fell from 23 to 16 s |
| A page of changes held 256 items, which is 37 groups for each round trip. At 0.3 s a round trip the feed was the bottleneck, and a single request stands in it twice | Small items count a quarter as much, a page of news is twice as large, and a closed request comes without its answer | From a request's save to its first task: medians of 1.4 and 0.6 s in two runs became 0.3 s in one. Pages are no longer full |
| The leader gave each vetting process one command at a time, so processes idled for every round trip, and its own three competed with its loop | A batch's plans go only to followers, two for each process. The leader's processes are left to single requests | Not measured apart. With the next row, the leader's process was level and its pool fell from 4.0 s to nothing |
| A write held each text three times | Commands over 4 KB and large replies are compressed | The leader sent 69 MB instead of 174 for 400 groups, and a follower 18 MB instead of 138 for 3,800 |
| Finding a rule's weaker triggers compared every pair | They are looked up by their first test | Vetting fell from 33.2 to 24.6 ms. Workers find each key several times, and gain too |
| A page of answers held 15 groups, and takes three round trips | It holds 64 | 99 pages instead of 288 |

Three more changes have no measurement of their own. At most 16 yielding writes are logged and not yet applied, since every read waits for the whole log. A command without evidence is no longer handed to two threads in turn.
And a scan that a follower is slow to answer goes to a second one before the leader, and none is abandoned.

Together, for 2,280 groups, one run each and one after the other:

| | Before, at ad3b774f | After, at aef75cf1 |
|---|--:|--:|
| All requests saved | 28.4 s | 9.9 s |
| The command ended | 46.3 s | 32.9 s |
| Other engineers, median and worst | 13.0 and 16.0 s | 5.0 and 7.3 s |
| CPU seconds of the leader, and of the coordinator | 17.1 and 16.7 | 11.6 and 10.7 |

The second column includes the workers' changes of the same day, which spare about a third of the writes. Alone on these stand-ins, a single request takes 2 to 2.5 s.

## On 504 workers, at d310f94b

For 4,000 groups of seed 7, the leader's process took 61 CPU seconds, or 15 ms a group instead of 27, and vetting took 220 instead of 310. A write took 1.2 s instead of 4.6.
All requests were saved by 19 s, of which the command's reading took 12, and 90% were answered by 54 s. Other engineers waited 3.7 to 9.2 s, against 4.8 to 5.5 s before the batch had been submitted.
Their own tasks took 1.6 to 6.5 s of that. All five replicas and the coordinator ran at 0.8 to 1.2 cores for 40 s, so about 100 groups a second is this design's limit on those machines.

Three changes followed from that run, and have not been timed on many machines.

| Seen | Change |
|---|---|
| With all workers idle the coordinator already used a quarter of a core for their polls | Workers that have only a batch's tasks and runs poll a third as often on a large cluster. With stand-ins, it took 8.4 CPU seconds instead of 10.7 |
| 400 questions made 100 jobs, and the slowest took 5.6 s while 400 workers were idle | A batch is cut into as many jobs as there are workers, of at most four questions |
| The first follower vetted three times as much as the last | Plans go to the follower that holds fewest |

## Wrong guesses, and what was not done

- I expected the cost to be in rows and decoding. Applying a group has a flat profile, in which the largest function that is not RocksDB or the decoder has 2%.
- Larger parts of a batch would save round trips. But a part of repeated questions closes them all in one command, so 256 would stall the leader for 0.4 s. Parts now arrive faster than groups end.
- A separate feed for single requests would let them pass outright. It is not needed while pages are not full, and requests without a network would need their proofs' versions in it too.
- Workers could send plans to a follower, which would vet them and pass them on. That saves the leader one send of 7 KB, and needs a second way to find a replica.

## What stands in the way

With 500 workers the leader and the coordinator both take about 5 ms a group, and both are saturated at half a core. About half of the coordinator's time is polls.
A single request makes about eight round trips, so it then takes 2 to 4 s longer than alone. The `fleet` command reads its inventory for 1.7 ms a group before any worker can start.

## Three older faults

| Fault | Cause | Now |
|---|---|---|
| 49,500 open requests deposed the coordinator | At 400 MB it searched all its objects for cycles, which stops every thread for longer than the standby waits | It does so only for memory that the open work does not explain. The same flood kept one coordinator, and the first small request took 1.2 s instead of 6.1 |
| With one worker, a paused live node held its request for over 100 s | The other nodes use 0.1% of a core while they wait, which counted as progress | Under 1% does not count. The request closed after 36 s |
| A hundred readers timed out again and again | A read had 2 s, its time in the queue included. In a longer queue, each was dropped just before its turn | A read waits for as long as the ledger answers other reads. This was traced by reading and shown in a unit test, and was not reproduced on processes |
