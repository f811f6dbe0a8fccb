# Recovering when a disk may be old

## The problem

Raft assumes that a disk never goes back in time. In a trial made before this project, etcd 3.4 and NATS JetStream each lost 100 of
100 acknowledged writes when one disk was swapped for an old copy. So here a restarted replica trusts nothing it promised, and
recovers from three others first. That alone is not enough. Michael, Ports, Sharma and Szekeres (DISC 2017; only the abstract was
read) show that what a quorum recorded may not persist when its members restart while the quorum is being collected.

Ours goes like this. C votes for X, restarts on an old disk, and recovers from L, A and B, none of whom has heard of the election.
Then B votes. X has three votes and leads, while L still saves entries with A and C. X overwrites them.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Ignore it | none | Spin finds the loss in 0.8 million states, and the simulator at seed 751 |
| Crash vectors, as in the paper | every message carries what its sender knows of everyone's restarts | Not built. They need restarts to be ordered, and a counter on a disk that can roll back orders nothing. Sets of random nonces would grow without bound |
| Ask the voters again | one round trip an election, with no sync | Chosen |

If the same three lives confirm after the last vote, there was a moment at which all three held the promise. Any later recovery hears
three of the other four, so it meets one of them. Acknowledgements need no such round: a recovering replica copies the leader's log up
to where it stood when the leader heard of the new life, and that includes whatever the old life acknowledged.

## Two more choices

**Views on entries, not one "last normal view" on the log.** With one number, a follower must replace its log's tail atomically before it
may raise the number, and a long catch-up then needs a second copy of the log. With a view on each entry and an empty entry opening
each view, the last entry's view is that number, and every partly caught-up log is a true one. Cold start then became an
ordinary election that needs five votes, and shares all its code.

**Attestation raises an era, and the protocol knows nothing else of it.** If the three disks really are current, no fencing is needed at
all. The era is for the operator who is wrong, and for the fenced machine that returns. It reuses the rule that sets aside a folder from
another ledger.

## Checking it

| Planted error | Spin: states until caught | Simulator: first seed |
|---|---|---|
| Save at two acknowledgements | 1,985 | 0 |
| Vote before recovering | 6,644 | 0 |
| Vote for any log | 737 | not planted |
| Recover from two others | 449,692 | 124 |
| No confirmation round | 828,890 | 751 |
| Cold start with three | 2,778,831 | 8 |
| Three bad disks | 2,298,028 | not planted |
| Attest an old disk | 4,178,434 | not planted |
| Skip the sync; read without confirming; forget sessions | not modelled | 1; 8; 0 |

Each figure is from the version that first caught the error.

The wrong guess was that random faults would find everything. The first simulator passed 1,000 seeds, and also passed them with the
confirmation round removed and with recovery from two. Spin caught both in seconds. They need an old leader, a campaign that only one voter hears, and
that voter forgetting, with all else healthy, and random storms left the ledger too broken for that: three views a seed. The simulator had
a bug too, in which the end of a short cut healed a longer partition on the same link. With that fixed, and one seed in five aimed at elections in
calm weather, it catches both, though only about once in a few hundred seeds or worse. So 100,000 seeds is not an idle number.

## Making the model finish

Spin has the opposite weakness. Two restarts with a second campaign passed 213 million states and 20 GB without finishing. No rule names a
replica, so most of those states were the same five replicas in another order, and Spin has no symmetry reduction of its own. The first model
only let the lowest-numbered replicas stand or restart. Now the model sorts the replicas by their state after each step, and renames them in every
set. Any renaming is sound, so a poor sort key costs states and never a violation. It also clears what a dead campaign leaves behind.

| Campaigns, restarts, outages | Before | Sorted |
|---|---|---|
| 2, 1, 0 | 3.3 million | 96,891 |
| 2, 0, 1 | 13.5 million | 201,712 |
| 3, 0, 0 | 4.3 million | 86,444 |
| 2, 2, 0 | over 213 million | 9.9 million, 53 s |
| 3, 1, 0 | not tried | 34.1 million, 189 s |
| 2, 1, 1 | not tried | 5.4 million, 438 s |

All eight planted errors are still caught. An outage is slow for its states, because each one is entered by thousands of choices of bad disks.

## A silent leader

A killed leader's connections close, and writes resume in a quarter of a second. A frozen one took 1.3 to 1.4 s: followers waited 1.2 s, and clients 0.8 s.
A fixed short wait would depose a leader that is merely starved of CPU or behind a slow link, again and again. So a follower waits 0.25 s plus twice the
longest silence that a leader has lately come back from, and longer after each leader that it gives up on. On a calm ledger that is 0.45 s, and a
small write was then held for at most 0.45 to 0.47 s.

Making clients as quick went wrong at first. A client that heard nothing asked the leader and all four others, every 60 ms. With 500 workers and a slow leader
that would be thousands of calls a second, on the one core that was already behind, and four TLS handshakes a worker. Now the leader is asked once, a follower holds
the question until it has a new leader, and a worker with only a batch to save waits five times as long and asks one follower.

## A backup that missed saved verdicts

The fault trial found it. A backup copied as much as any living replica had applied, on the reasoning that a leader applies before it acknowledges. But that
leader may just have died, with its successor yet to apply the last entries. The backup now starts with a linearizable read of the last entry's number.

## Old reports

A leader that froze within 1.2 s of a cold start cost the failover that long again. A follower still held the others' reports from the start, and so began another cold campaign, which needs the frozen one's vote.
The simulator asks only that the ledger recovers in the end, and never noticed. A follower now forgets its reports when its leader falls silent.
