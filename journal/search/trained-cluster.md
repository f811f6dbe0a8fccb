# What 30 minutes of training give a real cluster

**From the shipped tables, a cluster's search is 1.69 times as fast [1.45, 1.98] as an untrained one's. The aim of 3, and the least of 2, are missed.** From the tuned constants it is 1.30.

## The problem

The policy had been timed only in single searches, [on networks](policy-on-networks.md) and [without](threshold-policy.md). The aim is for a cluster: after 30 minutes of training it should need a third of the untrained CPU time
on held-out requests, or at most half, and no family should be over 10% slower. Nobody had seen the [guard](training-in-a-cluster.md#the-guard) at work on real wins either.

Each training below had five workers, on a machine of 32 cores whose load was 20 to 60. That is about 6,000 CPU seconds of search, or a sixth of what 32 workers would give. Figures are geometric means over requests of how many times
as fast the trained side is, with 95% intervals.

## The runs

| `benchmarks.trained_cluster` | Rounds closed | Requests | All | On networks | Without | Ratio of the total times |
|---|---|---|---|---|---|---|
| First run, from the shipped tables | 6 | 136 | 1.63 [1.43, 1.84] | 2.11 [1.78, 2.50] | 1.12 [0.94, 1.32] | 1.24 |
| First run, from the tuned constants | 42 | 139 | 1.30 [1.19, 1.42] | 1.54 [1.40, 1.70] | 1.02 [0.88, 1.17] | 1.22 |
| Second run, from the shipped tables | 3 | 138 | **1.69 [1.45, 1.98]** | 2.15 [1.76, 2.65] | 1.19 [0.98, 1.43] | 1.23 |
| The same, counting the worker's whole time with its proofs | | | 1.49 [1.30, 1.73] | 1.80 [1.52, 2.15] | 1.14 [0.93, 1.41] | 1.20 |
| Second run, from the tuned constants | 51 | 138 | 1.30 [1.13, 1.48] | 1.53 [1.29, 1.83] | 1.03 [0.85, 1.23] | 1.12 |

The first run was of f5a1fdd0. The second trained at 0ab8fedb and was timed at 8c3e2074, on other requests. I added that build's one switched-off family to the policy that came from the shipped tables. In it, 6.8% of trained searches were cut off,
and 8.9% of untrained ones. New networks gained 2.75, new sizes of network 2.37, and new fault models on networks 1.56. The two runs differ by less than their noise, so they do not show what the changes below gained.
The annealer changed after that, so I timed the same policy at 364332d2 on 68 further network requests. It gave 2.28 [1.77, 2.97], and 1.29 in total time. Its least family had 1.19.

With so few rounds, the gain from the shipped tables is the tables' own. Half an hour of five workers hardly changes them.

| Family, from the shipped tables, with its number of requests | On networks, first run | Second | Without, first run | Second |
|---|---|---|---|---|
| No liar | 3.23 (16) | 3.88 (16) | 1.65 (7) | **0.85** (8) |
| One liar | 5.24 (5) | 2.57 (5) | | |
| One liar and crashes | 1.71 (28) | 1.72 (29) | 1.01 (16) | 1.19 (15), switched off |
| Two liars | 1.67 (7) | 2.44 (8) | 1.43 (3) | **0.77** (2) |
| Two liars and crashes | 1.66 (13) | 1.15 (10) | 1.07 (15) | 1.44 (16) |
| Many liars | 2.09 (10) | 2.06 (11) | 1.37 (7) | 1.40 (8) |
| Many liars and crashes | 1.20 (1) | 5.70 (2) | **0.82** (8) | 1.10 (8) |

Each bold figure's interval includes 1. The family that was switched off ran alike on both sides and still shows 1.19, so three timings a request cannot see a loss of 10%. I timed the second run's two losers again, ten times a side with trials of 2 s.
Two liars gave 0.95 on 3 requests. No liar gave 1.12 [0.83, 1.43] on 12, but **0.61 in total time**. So it is not shown that every family is within 10%.

## What was unfair in the first run

| Flaw | How I knew | Now |
|---|---|---|
| A search was cut off by the wall clock | Misses counted for anything from 2.2 to 12.2 CPU seconds | Each is cut off at 16 CPU seconds |
| One side ran minutes after the other | The same seeded searches took 10 to 15% more CPU time ten minutes later | The sides take turns on six requests at a time |
| The last requests of a batch shared workers with stand-ins, and a freed worker could join a request | From the code | Each timing has a cluster of one worker |
| The held-out requests had been seen while the policy was designed | The other two journals say so | They are drawn from number 1,000 on |
| Only the search's thread was counted | From the code | The worker's whole time is given too |

The new networks are really new. Requests without a network come from so few sizes that many have been timed before, though none was trained on. The new fault models are the same ones as before.
A budget comes from one trial, so some are lucky and both sides miss them, which brings the ratio nearer to 1.

## The guard rewarded a dear first plan

In the first run the guard gave networks with one liar and crashes an advantage of 0.85, though the policy made them 1.7 times as fast. At that rate it would have switched them off after a few thousand wins. The ledger showed why.

| Proved plans in that family | Number | Advantage |
|---|---|---|
| A problem's first, where another followed | 240 | 0.53 |
| Its last | 240 | 1.49 |
| Its only one | 100 | 1.29 |

A first plan is proved at once, whatever it costs, and an untrained search begins by building one at two or three times the final price. My first thought was to count no first plan. But with no liar the trained search's first plan is often
the last: those had an advantage of 35, and the last of several only 0.86. So a first plan now waits, and wins only if no other follows it.

| The first run's ledger, read again | Counting every plan | Now | Times as fast |
|---|---|---|---|
| No liar | 1.42 | 1.40 | 3.23 |
| One liar | 1.16 | 2.26 | 5.24 |
| One liar and crashes | 0.85 [0.66, 1.09] | 1.78 [1.17, 2.70] | 1.71 |
| Two liars | 1.13 | 2.67 | 1.67 |
| Two liars and crashes | 4.46 | 3.76 | 1.66 |
| Many liars | 2.21 | 1.54 | 2.09 |

The second run's ledger was made without this rule, and had no part in choosing it. There the rule takes one liar and crashes from 0.87 to 2.13 [1.22, 3.74].

To see a switch, I gave four workers the shipped tables with every sign reversed, and requests of that family. The guard switched it off after 97 wins and 218 s, at an advantage of 0.33.

**The guard cannot hold a family within 10% in half an hour.** That takes about 8,000 wins. A family on networks had 120 to 530 in the first run, and one without had 10 to 57. So the shipped policy has a list of families that start switched off.

## A lone search was sometimes a control

One search in eight ran untrained, even where it had no rival and so told the guard nothing. By arithmetic, that turns a gain of 2.5 into 2.1 for a problem with one worker, as most of a large fleet's are.
A problem's first search is now never a control, and its finds never count. With two workers a problem, that halves the guard's evidence. With many it costs next to none.

## Tries at a larger gain on networks

These are single searches of 76 tuning requests with three seeds, against the shipped tables, which were 2.9 times as fast as none there. None was kept.

| Change | Times as fast |
|---|---|
| Small weights of dials set to zero, since they looked like noise | 0.89 [0.77, 1.01] |
| Each run of the annealer 25% longer than the last, in place of 10% | 0.89 [0.80, 0.99] |
| Each 3% longer | 0.98 [0.89, 1.07] |
| The motifs' weights times 1.6 | 0.90 [0.78, 1.01] |
| 45% of runs from new starts, in place of 20% | 1.03 [0.95, 1.12] |
| The runs' dials times 1.4 | 0.90 [0.80, 1.02], on a machine that had become a tenth slower |
| The searches' dials times 1.3, and 70 steps before a build | 0.87 [0.77, 0.97], likewise |
| The annealer's first run may take 65 steps before a build, in place of 30 (eight seeds) | 1.16 [1.03, 1.33] with one liar and crashes, and 0.97 [0.89, 1.05] with two liars |

So the tables are near an optimum of what they can express. The last row helps because a trained first run there takes 33 to 47 steps, and was interrupted just before its end.
The annealer's first run was then made longer for other reasons, and the limit was not measured again.

## One bound on drift

Two things kept a table near its start: the trainer drew a mature one back towards its anchor, and the learner published it within a quarter of its length. I fed the shipped tables the same real notes again and again, with anchors alone.
The notes came from a cluster that began untrained, and repeating them repeats their noise, so they push harder than a cluster's own would.

| Notes | Rounds of a table | How far it moved, as a share of its length |
|---|---|---|
| All 5,916, six times | 2 to 61 | 0.04 to 0.30, but 1.72 for `threshold-nets`, which was not mature |
| The same, with that table made mature | 9 | 0.43 |
| Only those with no liar, twenty times | 34 to 107 | 0.03 to 0.36 |

So the quarter mattered for one table that lacked an anchor, and otherwise trimmed a little under a flood. Every shipped table is now mature, a test keeps that so, and the quarter is gone.
It had also stopped a half-trained policy from a file from learning much more. I did not time the drifted tables.

## Bytes on a replica

| Half an hour of five workers, in the first run | Failed verdicts | With notes | As stored | The replica's whole state |
|---|---|---|---|---|
| From the shipped tables | 1,352 | 650 | 2.6 MB | 12.2 MB |
| From the tuned constants | 11,033 | 6,775 | 21.7 MB | 29.5 MB |

Both served about 2,400 requests, so the difference of the states shows that a byte of the allowance takes 0.91 on disk. Scaled by workers alone, the first row would be 12.5 GB a day at 500. But the workers share one allowance from 32 on.
The five used 59% of theirs, and all of it comes to 0.53 GB a day, or 0.67 on a young policy's first day. The log adds up to a quarter. That agrees with the earlier simulation. No real cluster of 500 was measured.
