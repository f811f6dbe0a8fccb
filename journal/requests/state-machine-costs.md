# What a request costs the state machine

## The problem

Every replica applies every command on one thread. On 504 real workers, release 0.9.0 spent about 6 ms there on a request on a network, which is 26 s for a study whose limit is 23 s. A burst of 49,000 requests without networks took 70 to 109 s of each replica's loop, and 60 s to save. After that burst, tasks' reads made the next study collapse.

## How it was measured

Every command and query of two real runs was recorded, and replayed on a real table by the old and the new code at the same moment. The figures are the least CPU time of four such pairs, on a machine with a load of 40 on 32 cores. Runs at different moments differed by up to 2.8 times, so no such pair is compared. The machines of the full-size runs take about twice as long.

- **Networks:** 120 groups of `benchmarks.network_fleet`, with 2.6 new plans, 0.8 writes of plans and one live run each.
- **Sizes:** 8,000 requests of `benchmarks.timeline.planners`, for which 5 workers saved about 400 protocols. They were all saved before the first protocol. So one more part was added after every third protocol, which is what a large burst meets.

| ms a request on a network | 0.9.0 | Now |
|---|--:|--:|
| Apply: its plans | 0.98 | 0.81 |
| Apply: fixing its answer, and the coordinator's other reports | 0.87 | 0.71 |
| Apply: its live run, and closing it | 1.08 | 0.68 |
| Read: the changes | 0.76 | 0.56 |
| Read: its task | 0.52 | 0.40 |
| Read: its task, with 592 protocols of its size | 45 | 0.15, and 3.2 at a worker's first |
| Read: its answer | 0.63 | 0.45, and the coordinator no longer decodes it |
| Vetting | 13.4 | 11.0 |

| ms a request without a network | 0.9.0 | Now |
|---|--:|--:|
| Saving one that has to wait | 0.16 | 0.14 |
| Closing it | 0.56 | 0.12 |
| Saving one while protocols arrive, with the answer if that is known | 0.72 | 0.36 |
| Read: the changes | 0.13 | 0.09 |
| Read: its answer | 0.23 | 0.20 |

## Each change's own gain

The steps for sizes are from one run of three versions side by side.

| Change | Gain |
|---|---|
| Workers keep texts, and protocols are listed by size | A task's read on the aged ledger, from 45 ms to 0.15 |
| A command reads each row once, leaves a plan's faults and network undecoded, and takes only a verdict's figures from its body. A history ranks each entry once | On networks, applying from 3.2 ms to 2.7. Closing a size from 0.64 to 0.26, and saving one among arriving protocols from 0.80 to 0.60 |
| Alike requests without a network get one answer, and a replica forgets only the family that has changed | Closing from 0.26 to 0.13, and saving among arriving protocols from 0.60 to 0.45. Keeping the indexes across live runs brought that to 0.36 |
| A closed request is only named on a page of changes, and a confirming one has no plans. Saved plans make no version | A page from 0.76 ms a request to 0.56. For sizes, half the bytes |
| Vetting reads a verdict and balances its accounts once in place of twice, and the key's inner loops are shorter | 13.4 to 11.0 ms. Workers run the same code |
| Jobs that prepare questions are sized by all that is open, and not by their own batch | By count, 50 batches of 80 on 504 workers make about 1,500 such jobs and writes in place of 4,000 |
| A saved plan makes a replica forget only its own problem, and plans' keys are remembered | Closing on a network from 0.79 ms to 0.69 |
| The table has a filter for its rows in memory too | A look-up of a new key among 100,000 such rows, from 4.6 µs to 0.7. A write takes 0.4 µs longer |
| Pricing skips the plans on the front, and takes other origins' canonical orders from the request | 152 to 79 ms a request under the profiler, on a worker with no texts. Those requests had been answered, so their own plans were among the starts |

## A task's starts

| Option | Why not, or why |
|---|---|
| Digests first, and the missing texts in a second call | In a study, new plans arrive in every family all the time, so nearly every task would make both calls |
| Each replica keeps the list for a size | During a burst every new protocol voids it, and making it again grows with the atlas |
| A list of references by size | A worker does about ten tasks in a study, so first reads matter. Two look-ups for each of 592 protocols, on 504 workers, would be about 7 s of the followers' time |
| **A list by size that holds the texts, and a query that names what the worker has** | One call, and one scan of only the new rows. The same texts are priced in the same order as before, but for ties between protocols |

## Tried, or considered and left

- **Storing an answer in parts.** The guess was that `decide` pays for rewriting the request. All encoding together is 4% of a follower's profile, and parts would add look-ups, which are 11%.
- **Findings that hold rows ready to store.** The one large piece of that, parsing a verdict's body, fell to a few microseconds with a decoder for five fields, and the logged command stayed as it was.
- **Fewer writes.** The 1.7 saves of a request are one live run and 0.7 writes of plans, since a task already saves all its plans at once. A worker has at most two tasks, so it has nothing to group. The followers group the writes of different workers.
- **A bound on unsaved results** was already there. A worker gets a second task while one is saving, and no third. `test_a_worker_begins_its_next_task_while_a_write_waits_and_no_more_than_that` shows it.
- **Naming closed requests apart lost their order on a page.** At first the coordinator let them leave before new ones joined. A fleet asks again and then cancels, so the search ended, and its unproven find with it. `test_nor_is_a_plan_lost_when_its_search_is_cut_short` showed that, and they now leave last.
- **Comparing runs from different moments misled.** The first changes seemed to halve the cost, where the paired replay showed a sixth. Much of what is left is native: look-ups, decoding and the table's write.

## What stands in the way

A request on a network still costs each replica about 2.3 ms here, against a reasoned floor of about 1. It reads about 110 rows and writes about 75, and no function has over a ninth of the time. Half of vetting is the plan's key, and a sixth each are parsing and the problem's id. Each is now worked out once, so a further gain needs those in native code.

On 504 real workers, before live runs were shared, problems were remembered singly and the table had its filter in memory, applying took about 5 ms a request, or 45% of a follower's loop. Queries took 14%. All four followers' loops were full until 90% of the requests had closed. So applying alone needed about 20 s of a study whose limit was 18 s. The burst was saved in 15.8 s, against a target of 15.
