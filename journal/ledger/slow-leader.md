# A slow leader hands over

## The problem

A leader with a slow disk was reported to keep the lead, with writes at 0.34 s instead of 0.02 s. It did keep the lead. But with each of its syncs taking 2 s, writes took 0.01 s, since three followers save without it.
That costs the margin, as any slow follower then slows every write. What did slow writes was a leader that ran for a twentieth of the time, in stops of 0.2 s, which no follower takes for silence. Their median was 0.12 s.
A disk whose reads and writes block the loop looks the same. So both count.

## Options

| Option | Why not, or why |
|---|---|
| Resign when a sync takes longer than a limit | If all disks are slow, the lead goes round for ever |
| Followers depose a leader whose commits are slow | They cannot tell its slowness from their own, or from a heavy load |
| The leader compares its syncs with the followers' acknowledgements | It misses a slow process, and a slow follower can win the election and hand back |
| **Each replica measures itself, and says so in acknowledgements and reports** | Chosen. The leader resigns only to three that are four times faster, and slow replicas stand last |

A replica's slowness is a fading average of the ticks for which its log has waited for a sync, or its process for a turn. CPU time that the loop used is not counted, since any leader would be as busy.
Resigning is what a leader without a quorum already does, so no rule of safety changed.

Followers used to wait out 0.45 s of silence after a resignation. A leader never probes, so they now take a probe from their leader as a hint that it has gone, like a closed connection.

## What it gave

Twenty seconds of each fault, on real processes:

| Slow | Median write before | After | Elections |
|---|---|---|---|
| The leader's syncs, 2 s | 0.01 s | 0.01 s | 1 |
| The leader's process | 0.12 s | 0.01 s | 1 |
| One follower's process, or two followers' syncs | not run | 0.01 s | 0 |
| Three followers' syncs, 0.3 s | 0.51 s | 0.51 s | 0 |

`simulate_slow_machines` slows the leader and up to four others. In 200 seeds the lead ended at a fast replica whenever three were fast, never moved otherwise, and always came to rest.

## A cold start on very slow disks

`python -m testbed.ledger.sweep slow-syncs 0 300` failed in six seeds, with or without these changes. In each traced case all five started cold while three or more disks took over 3 s for a sync.
A voter saves the winner's run before it first answers, and that blocks its loop. The winner gave up after 2.4 s without a quorum, and the next cold start drew a new run, which had to be saved in turn. Nothing was lost, and nothing was saved.

| Option | Why not, or why |
|---|---|
| Wait without limit for a voter that has been silent since its vote | A winner whose voters have died would go on naming itself |
| Double the wait after each failure | Each failure costs about eight syncs, and disks of 12 s would need four |
| **Give each voter at least three times as long as the campaign took** | Chosen. The votes have just measured a save on those disks, and the voter has at most two to make. Fast disks see no change. Its first answer or its restart ends the allowance |

Seeds 0 to 599 now pass. On real processes with every sync at 4 s, all five were current after 73 s instead of 142 s, in one run each.
