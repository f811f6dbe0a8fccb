# Propose, then apply

## The problem

A rollout of 389 groups worked, but nobody could review it. `--dry-run --rollout` showed how the inventory was read and no change, and a real run signed at once. Nothing recorded who had done so.
In 0.5.0 the only way to new keys was `--renew`, which also swapped the protocol, and no command put an earlier protocol back.

Terraform's word for the saved dry run is "plan". Here that already means one origin's protocol, so it is a proposal.

## What a proposal holds

Only the last of these was built, so the others have no figures.

| Option | Why it lost or won |
|---|---|
| The finished certificates and keys, which an apply only signs and copies | The file would hold members' secret keys and could not be passed to a reviewer. Its readable part could also differ from the part that is signed. |
| Only the command's options, run again | A protocol that the cluster finds after the review would be signed unseen, or would make every apply refuse. |
| The orders and the ledger's answers, from which an apply decides again and compares | One piece of code decides in the dry run, the apply and the direct run. Whatever has moved shows as a step that differs, so there is no list of preconditions to keep complete. |

The example fleet's proposal has 1.1 MB. The first comparison looped over the proposal's steps. A test that deleted a step, added an order for its group and
made the id anew got that group signed unseen. The apply now demands one step for each group.

A dry run needs no signing key, yet must make the same checks on the next certificate. A throwaway key signs the latest certificate anew as a chain's first, and the ordinary code goes on from there.
A dry run also takes the ledger's word for proofs, and only the apply proves again.

An epoch's record names its proposal, and is written before the epoch with the certificate's digest. So a second apply can tell its own epochs from another run's, and a record without its epoch matches nothing.
A test kills the apply before each call that changes the disk. The signing key's public half used to be written before the key, and a kill between the two left a `--key` that could never be made. The order is now the other way round.
On the example fleet, an apply of 243 epochs was killed twelve times, each time beside a second apply and after a coordinator or a replica had been killed. The thirteenth run finished it, and each group had the proposed epoch and bundle.

## Renewing keys

The first idea was one epoch with new keys for all. A member with a new key counts as removed, so nobody would stay to hand over the history, and `check_change` refuses that.
It allows n - 2f - 1 at once, but those members are down until they are restarted, and more than f would leave no quorum. So a step replaces f keys, and 16 members with two faults take eight steps.
A rotation in which the old key vouches for the new could take one epoch, but needs new rules in the controller.

Repeating `--renew-keys all` cannot be the way to go on, since small groups finish first and would begin again. `--continue-keys` only goes on.

A group on a network gets new plans when others are 5% cheaper, which would undo a roll-back in the very next run. An epoch that was put back is therefore pinned in its record.

## Time

The target is a dry run of the example fleet in 5 s from a warm ledger. These times include starting and stopping a local cluster, and use `--offline`. The 32 cores were shared with other work, and no idle machine was measured.
The second column has single runs with four workers. The third is from `python -m benchmarks.fleet --proposals`.

| Command | Lightly loaded | Load average of 43 to 49 |
|---|---|---|
| Dry run, 389 new groups | 2.7 s | 3.9 to 4.2 s |
| Dry run, no change | 2.7 s | 3.5 to 5.8 s |
| Dry run, new keys in all 389 groups | 5.5 s | 7.1 to 14.9 s |
| Apply of 389 epochs | 16.5 s | 18 to 23 s |

So a dry run that changes every group missed the target. Its profile is flat: requests to the ledger, verifying each group's chain, parsing its protocol, and reading 3,300 key files.
The first version, which the second column timed, signed and verified whole chains anew. It now does so for the latest certificate alone.
After the third column, a dry run stopped asking the ledger twice for each key, which was 0.6 s of a profiled 11.7 s. Parsing each text once, and not verifying a key's record that equals the folder's chain, then took the command's own CPU time
from 4.7, 5.2 and 5.5 s to 4.1, 4.8 and 4.9 s, at six epochs a group and a load average of 60. In the profile each of those two was 0.7 s.

## Asking the controllers beside the work

A silent controller added its three seconds after all the rest. A dry run now forks at its start, and the child asks the groups that the options name. An answer counts only for the same certificate,
addresses, key and question, and any other group is asked afterwards. A thread was not tried, since waiting for the interpreter's lock could make live controllers look silent.
Each bundle is also read once instead of twice, and the search for an epoch's files stops at the first controller's folder.

These are from `time_silence` in `benchmarks.fleet`, on 32 otherwise idle cores, with a ledger warmed by `--time 20`. Each cell has the median and range of nine dry runs that renew keys in all 389 groups, in three alternating rounds.

| | Without these changes | With them |
|---|---|---|
| `--offline`, where only the two changes to reading count | 5.9 s (5.7 to 7.7) | 5.6 s (5.0 to 6.0) |
| All 4,200 controllers silent | 10.2 s (9.7 to 11.8) | 9.7 s (8.8 to 11.9) |

Both gains are within the noise, and the target is still missed. A dry run of 389 new groups takes 2.9 to 3.4 s, and its apply 12.5 to 15.8 s.
The guess that the asking is mostly waiting was wrong. On that machine `fleet status` alone takes 7 s, with 4 s of CPU time, so the child is probably the longer of the two paths.
The runs also kept 12 cores busy on average, though the command uses two at most. The likely cause is the local cluster's background search. Neither stopping that nor spreading the asking over several processes has been measured.

## A full pipe and idle workers

The silent run took as long as the offline run and `fleet status` together, so the two were not overlapping at all. The child sent its questions before it asked. Those of 389 groups
fill the pipe, and the dry run reads it last. The tests' two groups always fitted. A thread of the child now sends them.

The guess about the cluster was right: `--workers 1` took an offline run from 41 s of CPU time to 8 s. A dry run without `--time` now starts one worker. If the ledger lacks a protocol or a live run,
it stops that cluster and starts a full one. Offers and groups on networks get the full one at once, since their texts may need proofs.

Each row adds one change to the one above it. Each cell has the median and range of five alternating dry runs that renew keys in all 389 groups, in seconds. CPU time includes the cluster's.
The 32 cores were shared, at a load average of 40 to 50, and no idle machine was measured.

| | All silent, wall | All silent, CPU | Offline, wall | Offline, CPU |
|---|---|---|---|---|
| Before | 10.1 (7.4 to 11.6) | 61 (57 to 68) | as below | as below |
| The asking does not wait for the pipe | 5.9 (4.7 to 6.4) | 32 (27 to 37) | 5.6 (4.5 to 6.3) | 25 (20 to 35) |
| One worker | 5.0 (4.5 to 5.9) | 11.1 (7.4 to 11.7) | 4.3 (3.8 to 5.4) | 8.3 (7.4 to 9.1) |

The silent run is at the target with nothing to spare. Three of its seconds are the time that a controller gets to answer.
The second start costs about 0.4 s on an empty ledger with one group.

In a later round, all three offline runs took 5.8 to 7.0 s and 34 s of CPU time, as if they had started the full cluster. The cause is not known.
Each followed a run with 32 workers, whose background search may have left a winner without a live run. But 25 runs on a new ledger, 17 of them right after such a run, all kept to one worker and took 3.3 to 4.7 s.

| Option that was left out | Why |
|---|---|
| Stop at a group's first signed answer | It was not built. A member that lags or lies signs a valid answer with the old epoch, and only another may show the later one. It would also save nothing when all are silent. |
| Read each key file once instead of twice | Offline CPU time was 8.0 s (6.6 to 8.9), which is within the noise. |
| Cache 8,192 parsed addresses instead of 256 | Offline CPU time was 8.6 s (6.7 to 9.6), which is also within the noise. |

The check for an outdated folder was then tried on stand-ins for the whole fleet. A tenth were silent, and in 50 groups a single member had a later epoch. The dry run blocked exactly those 50,
also on one core, and when the asking process, a coordinator, a replica or the worker was killed. Without a fault it took about 7 s, beside the stand-ins and a test run on the same loaded machine.

## Commands that once replaced every key

In 0.5.0, `fleet --renew`, `keys --after` and `make_group(after=...)` each replaced all of a group's keys. With certificates, all three kept the keys and succeeded.
A script that ran one of them after a theft would have left the thief a member. Following the old manual's table of changes with today's `keys` showed it: "replace a dead one" printed `kept` for that member's key.

| Option | Why it lost or won |
|---|---|
| Replace every key again | One epoch cannot, [as above](#renewing-keys). |
| Refuse every call that does not say what becomes of the keys | This was built, with an option `--keep-keys`, and taken back. No old call could keep a key unnoticed, but every documented change of a group stopped working. |
| Keep the calls working, and say what they keep | This won. `--renew` takes the first step of a renewal and counts the old keys that are still trusted, and `keys --after` counts those that it kept. A script that reads no output can still leave a stolen key valid, so the changelog gives the upgrade step. |
