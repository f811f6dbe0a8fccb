# Judging the bulk path, access and upgrades

## The problem

The ledger's bulk path was being rebuilt: any replica vets a batch and forwards it, verdicts travel in parcels, and one replica's look-up of
the keys stands for all five. The fault check could not have seen most mistakes there. Reading it showed why:

- A batch was four new verdicts or 400 repeats, never both, and so never crossed a parcel's edge with a mixed load.
- Repeats came from the newest 256 verdicts, so a key that the index lost in a snapshot was never sent again.
- No writer sent a pass that had to be refused, so a replica that vetted nothing would have passed.
- Only a leader answers, so a follower whose state differed showed only if it later led.
- Nearly every fault was aimed at the leader.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to test the index | Send every saved verdict back. Each must be called a repeat | `show` on a sample. It costs a call a key and takes the reading path, while the new shortcuts are in the writing one |
| How to see a follower's state | Restore a ledger from each of the last three disks, and judge it as a backup. It adds about 9 s | Reading the folders directly, which would tie the test to the format. Or a digest in `status`, which takes the product's word |
| Exactly once | Race each mixed batch against a shuffled copy from another client. Exactly one receipt may call a verdict new | Only counting rows at the end. A retry that is applied twice leaves one row and a wrong receipt |
| Upgrades, real withdrawals, queue limits, floods | One-off scripts on the same rig | Faults of `chaos`. An upgrade needs the old release installed. A real withdrawal makes ended answers change, so the judge would have to excuse what promise 6 forbids |
| Takeover times | Measured once | Judged in each run. A limit in seconds would fail on a busy machine, and a generous one says nothing |

These are reasons and not measurements. To see that the new rules bite, I planted four more bugs, one run each:

| Planted | Broke |
|---|---|
| A forwarded batch is given the worker's role | 13 |
| A retried command is applied again | 7 |
| Repeats inside one batch are not noticed | 2, 7, 9, 11 |
| Batches are not vetted | 1, 2, 4, 7, 11 |

## What it found

**A revoked token was served, in 0.2.0 too.** A coordinator tested the token when a call arrived, against the revocations that it knew, and
then waited for the ledger. One that had just started knew none, so any token ever revoked worked again at each restart, an operator's included.
One that was cut off during a revocation served the waiting call when it was healed. The outsider met it in the second of its first three runs, and a
script then showed each case four times in four. A coordinator now serves a call only if it has read the revocations within the second before.
The unit tests had revoked a token on a healthy cluster, where the window is a few milliseconds.

**The upgrade page was out of date.** It still said to restart replicas one at a time. Done so under load, both remaining old replicas stopped as soon
as a new one led, and `status` advised attesting. They stop on purpose, and nothing was lost. The page now says to stop everything, and not to attest.

I expected the bugs in the bulk path, and found none there. The one real bug was in the part that I added last and thought dull.

## Where the test itself was wrong

| Mistake | How I knew |
|---|---|
| Drawing repeats from all verdicts halved the share that were recent, and perhaps on no disk yet | A review of the change. Each turn now sends both |
| The excuse for a survivor's later verdicts also covered real backups | The same review |
| A raced batch that straddles a withdrawal could be counted as new twice | Reading, before any run showed it |
| My first trial of fair shares gave six engineers equal time, but they had sent identical requests, which share a search | Their shares summed to four times what the workers had |
| Takeovers seemed to take 2.1 s | I had struck again within 30 s, when a coordinator that has just lost the lead is slow on purpose |
