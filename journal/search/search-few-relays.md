# A high price on relays in tight groups

## The problem

On 32 cores, 73 messages for `byzantine:2` and `crash:3` at n=9 came within 10 s in 7 of 12 untrained runs, and in 1 of 12 with the policy. That is 300 CPU seconds a find or more.
The trials below used six cores of a busy machine. In the tables, every cost under 78 had a full proof.

## How I found the cause

I ran about 4,000 single lines, a quarter of them followed by an archive of their own, and printed the cheapest nets. Those of 70 to 74 messages had no relay of their own. Their echoes also fire on any three
of the signals that the node hears, and several gates count one signal twice. My explanation is that a relay answers an attack on totality in one edit, so a walk takes it and never builds the other answer.
An earlier change had removed the bonus for relays, which was a step the right way but too small.

## Each change by itself

Each run is one line and its own archive, for 1 s, with no imagined node.

| Setting | CPU seconds | Runs at 73 or less | At 77 or less |
|---|---|---|---|
| As before, with constants moved at random (runs of 1.5 s) | 653 | 2 | 42 |
| As before | 83 | 0 | 4 |
| A relay costs 1 | 76 | 4 | 10 |
| And no signal follows its delivery | 87 | 4 | 9 |
| And a relay costs 3 | 83 | 10 | 15 |
| No following, a relay costs 1, and an echo of the broadcast alone costs 0.9 | 83 | 8 | 13 |
| That price on echoes alone | 78 | 0 | 9 |
| Every echo also fires on B+1 of its node's signals, at no price | 37 | 0 | 19 |
| The same with no following, a relay at 1 and a bonus for doubling | 47 | 5 | 25 |

The last two rows need native code and reach 73 no sooner, so that code is kept only as `benchmarks/alternatives/amplified_echoes.patch`.

Whole searches of 3 s with the new prices needed about 12 CPU seconds a find. So I expected 16 such workers to answer in a second or two, but on 32 cores only 7 of 9 runs were in time.
Timers in a real cluster showed why. The crowds start from the team's best find, so they always seemed ahead, and the per-node walk had under half of its worker's time. The learned split took still more.
Those workers now treat the two searches as level at most. With a bar of 76, 23 of 72 searches of 3 s then reached 73 or less.

## Other requests

These are mean costs of eight single searches of 2.5 or 3 s. The prices were chosen before these ran, but the rule for who gets them was chosen afterwards.

| Request | Usual | Few relays |
|---|---|---|
| `byzantine:1,crash:2`, n=8 | 58.0 | 54.5 |
| `byzantine:2,crash:1`, n=9 | 82.8 | 82.0 |
| The two models at n=9, in four steps; in five | 93.0; 84.9 | 89.1; 85.5 |
| The two models at n=10 | 82.5 | **86.4** |
| `byzantine:2` and `crash:3,uniform`, n=9 | 83.8 | 84.1 |
| `byzantine:3`, n=10 | 105.6 | 106.5 |
| `byzantine:2` at n=7; 8; 9 | 41.8; 42.2; 47.8 | 40.0; 42.9; 47.2 |
| `byzantine:1,crash:1` at n=6; 10 | 24.9; 40.6 | 24.9; 41.1 |

The gain is in the smallest groups, so each spare node halves the share of such workers. With two faults there are none, since the steps from 40 to 38 at n=7 need signals that follow.

## What failed

| Idea | Result |
|---|---|
| Moving 44 constants at random for 3,000 lines, and 43 for 500 archives | No slope was large. The price of a relay moved by only 0.25, which hid its effect |
| Cores larger than the group | They took half of the lines' time, and one in ten ended with few enough senders. The new workers all but skip them |
| Longer brief proofs, warmer visits, shorter first descents, or a larger bonus for doubling | 6 to 13 finds in 36 searches, against 10 and 14 |
| A high price on relays for the crowds | No gain at n=9. With three liars, mixes from -0.8 to 1 left the means level, but gave the records 114 at n=13 and 141 at n=18 |
| More time for the per-node search with three or four liars | 2 to 6 messages worse |
| Ten other settings for 78 at n=16 with two liars, starting from 79 | 0 to 2 finds in 120 to 190 CPU seconds each, against 1 in 118 |

A node of a net still has at most seven signals. All signals are bits of one 64-bit word, so more would need another kernel.
