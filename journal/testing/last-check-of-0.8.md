# The last check of 0.8.0

A model that had written none of the product [listed the promises](promises-of-0.8.md), recorded what clients sent and got back under load and faults, and checked the records against them.
Every service and member was its own process, on one shared machine of 32 cores. The commands are in the READMEs of the recorders for [the cluster](../../testbed/recorders/cluster/README.md#the-last-check-of-a-release) and for [controllers](../../testbed/recorders/controllers/README.md#the-last-check-of-a-release).

## One rig or two

`testbed/recorders/cluster` is a second rig and judge beside `testbed/chaos`, and no test ran it. There were two choices.

| Choice | For | Against |
|---|---|---|
| Merge it into `testbed/chaos` | About 800 fewer lines of rig and faults, and one report | The judges assume opposite loads. The recorder's says that nothing is ever retracted or disputed, while `chaos` disputes and withdraws on purpose, so most of its checks would have to be rewritten just before they judged a release. It would also import the product, which it now does not |
| Keep both, and run the recorder in a test | No check changes. Costs, traces and placements are still worked out by code that shares nothing with the product | Two rigs to keep up |

Both were kept. `tests/chaos/test_recorders.py` runs the recorders briefly, and then spoils each record to see the judge fail.

## The first pass

This pass came while the product was still changing, at a load of 35 to 95. All twelve parts of the time ran side by side on a9f881e2, on 16 cores in 11 minutes, and all held.

| Part | Seed | Recorded |
|---|---|---|
| Single requests, checks and audits | 81401 | 22,596 calls, 5,325 jobs, 56 faults |
| Batches, with cuts, signatures and withdrawals | 81402 | 167 batches, 2,195 requests |
| `fleet`, `study`, rollouts and dossiers | 81403 | 278 commands, 352 groups, 401 variants, 199 faults |
| Sparse networks | 81404 | 432 jobs |
| Withdrawals | 81405 | 4,948 calls, 66 faults |
| `chaos` | 81406 | All 18 promises |
| Three kinds of pair | 81407 to 81409 | 10,259 broadcasts, 114 faults, 23 changes |
| Seven under `crash:3` | 81410 | 9,608 broadcasts, 68 faults, 7 changes |
| Seven under `byzantine:2`, with one and two Byzantine members | 81411, 81412 | 25,003 broadcasts, 92 faults, 12 changes |

Batches, the commands and the group with one Byzantine member held again on 9848e5d5, with seeds 81602 to 81613. No run lost anything or gave a wrong verdict.

## Runs that failed

| Run | What happened | What followed |
|---|---|---|
| `withdrawals`, seed 81105, and `batches`, seed 81102, on 3b2959cd | A coordinator that still ran a withdrawn build closed new requests as `none-found`, with no search and in no alarm | 7a30c5de has them searched. The judges also learnt that a withdrawal voids an earlier `impossible`, in `judge_refusals.py` |
| `commands`, seed 81503, on 4d855ab2 | A group got `none-found` under `--time 1` | The check was wrong, since the manual allows that. Such an answer must now have had its time |
| `checkpoints`, seed 81514, on c707bfa3 | A check of 10 million states was given up after eight deaths, while it made up for checkpoints that the faults had destroyed | The recorder was first held to seven kills a check, which only hid that, and was put back. e93aa754 forgives such deaths, and the seed held on its first version |
| The same on a1aa446b | **The check was still open after 300 s.** It was not given up, and the eight that ended were right | It was [a bug](#the-check-that-stayed-open), which 3f973a2d fixes |

Compressing the ledger's commands had also halved the large ones with which the fault tests fill the log, though no test failed. They are as large as before again.

## The check that stayed open

A second tester, who had also written none of the product, read that record. For 64 s the check had 46 of its 48 ranges saved and nothing to expand. The other two waited for their checkpoints, and [each new director began that wait afresh](../proof/shard-checkpoints.md#a-wait-that-never-ended).
So the system was wrong, and the recorder keeps its limit of 300 s under faults. An overdue check still fails the run, and then gets 120 s without faults to show whether it is stuck.
With the fix, seed 81514 held in its one run, of 9 checks and 98 faults. The slowest check took 181 s.

## The checkers after their last changes

These ran on fd2839a6, after the sweep had been widened and the normal form made faster. No verdict differed.

| Cases | Seeds | Count |
|---|---|---|
| `benchmarks.network_differential --cuts 57000`, with the twin | 90817 | 59,464 |
| The same with `--signed 50000` | 90817 | 51,002 |
| Near misses of three wide plans, with the sweep forced on, against the re-checker | 70000 to 70999 | 1,000, of which 415 fail |
| The same with implied rules added, which give a node 65 to 128 sets of senders in 995 of them | 80000 to 80999 | 1,000, of which 419 fail |

Only the last row reaches past 64 sets of senders. A planted bug that helps only the first 64 gave 11 false passes in its first 200 cases. The scripts of the last two rows are not in the repository.

## The final pass

All 14 parts ran once, side by side on 16 cores, on 0153794a. The full test suite ran beside them, at a load of 110 to 145 on 32 cores. **Three parts failed**, each on a time limit, and none was run again. No judge found a lost broadcast or job, or a wrong answer.

| Part | Seed | Result | Recorded |
|---|---|---|---|
| Single requests | 1735121 | Held | 16,086 calls, 3,714 jobs, 51 faults |
| Batches | 1735122 | Held | 106 batches, 1,398 requests |
| Commands | 1735123 | Held | 199 commands, 212 groups, 245 variants, 187 faults |
| Sparse networks | 1735124 | Held | 318 jobs |
| Withdrawals | 1735125 | Held | 3,968 calls, 58 faults |
| `chaos` | 1735126 | Held | All 18 promises |
| Three kinds of pair | 1735127 to 1735129 | All held | 11,661 broadcasts, 133 faults, 19 changes |
| Seven under `crash:3` | 1735130 | Held | 14,069 broadcasts, 58 faults, 9 changes |
| Seven with two Byzantine members | 1735132 | Held | 13,026 broadcasts, 29 faults, 6 changes |
| Seven with one, through an outage, an old image and new keys | 1735131 | **Failed** | 10,198 broadcasts, 30 faults, 3 changes |
| Seven with one, through forced closings and write-offs | 1735133 | **Failed** | 8,897 broadcasts, 18 faults, 5 changes |
| Checkpoints | 1735134 | **Failed** | 3 checks, 107 faults |

| Seed | What failed | What the record shows |
|---|---|---|
| 1735131 | An epoch's closing was not in every member's files in time | It was slow and not stuck. The Byzantine member held epochs open, and was given new keys twice during the wait. The group was calm 9 s after the failure, and later closings came in time |
| 1735133 | A member on an emptied folder was not `up` 90 s after the faults ended, which stopped the run | **Undecided.** It delivered and confirmed throughout, and was still catching up: it replayed 764 broadcasts in the last 13 s. But for 40 s before that it replayed only 82, and at the end it still waited for two correct peers that were running. The record does not show that it would have come up |
| 1735134 | A check with thick borders was still open after 300 s of faults | It kept losing its work, and all three folders were emptied together 8 times in the run. It was idle in 3 of 50 polls, against 23 of 50 before the fix. Once the faults stopped it ended in 32 s, with the verdict, count and checksum of a calm run. The manual promises no end under such faults, so this limit depends on chance and on the load. It was not changed |

To tell load from a bug, those three parts then ran once more with the same seeds, on the same code, at a load of 45 to 75. All three held: 5,098 and 7,347 broadcasts through 54 faults, and 9 checks through 62.
Real processes do not repeat a history, so that suggests load and does not prove it. The failures stand.

Two small fixes came after this pass. A coordinator could miss its cancellation on Python 3.11, which hung one test, and [a new folder waited needlessly](../controller/streams-last-holes.md#a-folder-that-only-the-origin-had-heard) while epochs of both kinds of fault were open.

## After the last fixes

Thirteen parts ran on 3007d344, the release's source, with the seeds from 1736001 and beside the test suite. **All held.** The fourteenth, `chaos`, ran only as the suite's own test.
The cluster's recorders saw 23,591 calls of single requests, 115 batches and 378 commands. The controllers' saw 39,497 broadcasts through 297 faults and 48 changes.
