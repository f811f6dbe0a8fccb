# Winning back most of an alarm's delay, and not the highest rate

## The problem

Saving each vote before it leaves made a restart a mere pause. It also took the p99 of 300-byte alarms at 500 a second from
12 ms to 22, and the highest rate from 13,300 a second to about 6,000. The aim was to win both back and keep the guarantee.
Unless another is named, figures are for 16 members on one quiet 32-core AMD EPYC, which share one disk.

## The roofline

An alarm of a three-step protocol passes four syncs: the origin's, two voters' and the receiver's. Version 0.3.0 had the first
and the last. A sync takes 0.17 ms alone and 0.6 ms when 16 members share the disk. A busy member is nearly always in one, so
a vote waits for half of that and then for its own. With syncs taken out the median is 3.0 ms and the p99 9. So four syncs put the
median near 3.0 + 4 × 0.6 = 5.4 ms at best, and two near 4.2, which is what 0.3.0 shows.

None of the ways to drop the middle two keeps the guarantee at a tolerable price.

| Option | Why not |
|---|---|
| Reserve slots on disk ahead, and vote in them unsynced | After a blackout nobody knows what it voted for. If one member has delivered, the rest can neither finish nor fetch from one witness. |
| Send the value ahead, and let members lock it while the origin syncs | The lock survives, but not the liar's vote that a member acted on, which totality needs. |
| Send each vote at once, and a second message once it is synced | Twice the messages, in a product that exists to save them |
| Keep the senders' receipts with each delivery | It restores the last step's voters, but not those whose votes they counted |

So the rule is unchanged, and the work went into the distance from the roofline.

## The delay

We guessed that the tail was SQLite, which committed and checkpointed in the event loop. It was not: with a redo file so large that
SQLite never ran, the p99 was 28.6 ms against 27.4. Nor was it the links' windows (22.2 without them), Nagle's algorithm, the
scheduler (pinning left the ratio of p99 to median at 3) or the start of a run. No single call took more than 5 ms.

It was the order of the loop. After a sync the member committed at once, then read its sockets, then synced. So a vote that arrived
during one sync missed the next one too, and waited for up to three. A quick disk is now committed just before its sync. With seven
members on each of four 8-core virtual machines, two alternating runs each:

| | Median, ms | p99, ms |
|---|---|---|
| Commit, read, sync | 7.6, 7.9; 7.2, 8.3; 9.4, 9.3; 4.8, 5.0 | 19, 21; 16, 18; 20, 22; 10, 11 |
| **Read, commit, sync** | 5.5, 6.0; 5.5, 6.0; 6.4, 7.5; 4.1, 3.7 | 14, 13; 12, 14; 19, 18; 9, 7 |

A thread for every sync is still slower (median 9.3 against 6.8). Direct I/O would save 20 µs of a sync's 170. The size of a round of the
redo file, and the interpreter's switch interval, made no difference.

Pacing now starts above an origin's allowance and ends below half of it. With the other changes, the p99 at 5,000 a second went from
220-245 ms to 97-162, and beside two spamming liars from 62-88 to 25-54.

Two sets of three runs alternated with 0.3.0, at 500 a second. They ran minutes apart, and the host's other tenants made the difference.

| | 0.3.0: median; p99 | Now: median; p99 |
|---|---|---|
| A calm host | 3.8 to 4.3; 11.9, 13.6, 14.2 | 5.3 to 5.9; 15.0, 15.7, 17.4 |
| A busier host | 4.6 to 4.8; 14.0, 16.2, 16.4 | 6.7 to 8.1; 21.8, 26.1, 27.4 |

On the calm host the median is at the roofline. Four syncs meet a disturbance more often than two, so the tail stays above 0.3.0's.

## The rate

The busiest member is the limit, and 13,300 a second leaves it 75 µs an alarm for 17 messages. It took about 150, in a flat profile: a
fifth for counting votes, an eighth for saving and dropping instances, a fifth for sockets and ciphers, a sixth for SQLite. The time goes
to cache misses more than to instructions. An open instance is some 45 objects and 3.5 KB, it is touched once in each turn of the loop,
and it must stay until it is stable. Version 0.3.0 dropped its lighter instance as soon as it had delivered, which was one of its faults.

| Change | Alarms a second |
|---|---|
| Before | 5,700 to 6,400 |
| SQLite in a thread; rules run only when a vote completes a test; slots delivered and closed in runs | 5,200, on a noisy host |
| **And the size of a piece chosen for each link, not by the slowest; half as many reports** | 6,900 to 7,500 |
| And 64 or 256 slots worked on at once, for 128 | 7,400; 7,100 to 7,200 |
| And windows that ignore delay while the member is saturated (removed) | 6,900 to 7,300 |
| And no windows at all | 7,800 |

The final code, alternating with 0.3.0 on the busier host, carried 6,100 to 6,800 against 11,600 to 14,200. So the ratio is still about a half,
and the gain is little more than the difference between hosts.

SQLite stays in its thread although it was not the tail. It takes a sixth of the work off the loop, and a commit of 36 ms no longer stops a member.

What would close the gap was not built. Many alarms in one instance would give several times 0.3.0's rate, but the specification makes each
broadcast an instance, and the budget that the engineer asked for is per instance. A table of the step function's transitions would make an instance
one small object, but Bracha's states at n=16 do not fit a table, so it needs two ways to vote. A native voter would no longer be the step function
that the replayer runs. A program that needs more than 6,000 a second can pack its own alarms.
