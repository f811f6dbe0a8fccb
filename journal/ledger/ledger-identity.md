# Identity is drawn and written down

## The problem

Release 0.7.0 inferred who it was. Clocks ordered ledgers, lists of addresses counted as evidence of left folders, and entries were compared by view and number alone.
Each rule answered one reported mixture of folders, and the next report found another. Three bugs that lost records were open, and five that stopped the ledger.
In the simulator, five folders were copied, both ledgers ran, and one or two of the copies were put back: 124 of 200 seeds failed.

## The options

| Option | Result |
|---|---|
| More inference: a copy skips views, or three disks must object | Tried in 0.7.0. Skipping made the copy's log the latest, and two objectors could be the copy's own |
| Membership in the log alone | Not built. A copy has the same members |
| Three random ids: the ledger's name, a run for each cold start, and a disk id for each seat | Chosen. [The manual](../../docs/internals/ledger.md#identity) has the rules |

Each rule is needed by itself. `tests/ledger/replication/test_operations.py` takes each out, and the simulator then loses records or sound disks. With runs alone, 1,500 seeds of the copies passed, of which 63 waited for the operator.

## Choices within the rules

- **A replica with data and no `ledger.name` writes the file from its folder.** So an upgrade needs no step at the replicas. Nothing else may do so: a client that took the name from whoever answers is the old bug.
- **`restore` does not write into the credentials.** A trial of a backup on an operator's machine would otherwise point that machine at the trial.
- **Another ledger's folder is set aside only once three of the told ledger answer.** After a restore it may be the name that is stale, and five restored folders must not all be set aside for that.
- **A list wins over a seat, unless it names an address that the seat has left.** Preferring the seat would bypass proxies, and would send a copy's messages to the original.
- **A new disk id is the incarnation's number, and the leader gives it.** Drawing one at each start with a new address would let one mistyped list unseat a disk for good.
- **A left folder is known by its seat's version,** not by a list of former ids, which would grow with every refill.
- **`ledger move` stays, as an announcement in memory.** The leader must be told where to send before it can seat anyone.
- **An earlier release's `moves` file is read as announcements,** which the first roster takes into the log. Without that, an upgrade on old lists would have led to the left folders. Its saved places are dropped.

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| An attestation needs no run, since its era has a random id | 18 of 2,000 seeds waited beside an empty disk of an attested copy, and a disk that was refilled in that era had nothing to be compared by. Attesting now begins a run, and an empty disk yields to any era |
| Three disks of an earlier era with later logs show that an attested disk is a copy's | 6 of 1,000 storms set a sound disk aside, on reports from just before the attestation. A disk is now judged only by reports that are younger than its last entry |
| Five folders that move together can forget the addresses that they had left | 2 of 300 seeds lost records to a folder that was left before such a move. They keep the addresses, and only stop redirecting lists |
| A vote need not name the run that it continues | A disk keeps its last 16 votes, so that many failed starts pushed out a run whose entry only its winner had, and the ledger waited for the operator |
| Claims need no change when stopped processes go on | In 1 of 400 seeds a left machine passed claims from before a cold start to a starting replica, which carried them past it and displaced a current one. A replica that did not vote now drops them |
| A run that three disks know is the ledger's, wherever a log ends in it | On real processes, a backup in place of a folder, and a copy that went on in the original's place, each won a cold start, after which the sound disks set themselves aside. A disk that knows a later run now objects to a log that goes past its start, and backups keep their runs |
| Runs replace the test of a candidate against three others' saved entries | Folders that 0.7.0 wrote are all in run 0, so a copy's won the first start after the upgrade. The test is back |
| Views and numbers are enough for that test | A copy that was started as often as its original has the same ones. Reports now carry a checksum of the last saved command |
| An announcement can simply take the next version | In 1 of about 1,500 seeds, one that only a client remembered tied with a later seat. Announcements are now counted within a version |
| A disk without a seat may vote early like any other elector | Two seated replicas and two unseated ones elected a leader again and again that could save nothing, and so kept a cold start from beginning |
| A disk may keep its last 16 votes for good | A copy's folder that had only voted passed for an old disk, rejoined, and went on vouching for the copy's run. One seed of a long sweep then waited for ever. On real processes with such a vote, two more of that copy's folders won a cold start, and the three sound disks were set aside. A disk now forgets its votes when it has a leader |

## What it costs

- An empty disk counts only once three *other* disks have saved its seat. Before, it could finish catching up beside two.
- A cold start saves `meta` once more on each replica.
- Every machine needs one more file, and a restore must replace it.

## First starts

Two holes were left, both before a ledger has a run and seats. With upgrades beside a copy, backups in place of folders and trimmed logs added, the simulator failed 29 of 300 seeds.

**Folders that were left before the first start.** Four of them started a second ledger beside an empty one. So did three, beside an image of a fourth.

| Option | Result |
|---|---|
| `ledger move` refuses the fourth move, as in 0.7.0 | Not built. It stops neither a change of the lists nor the image |
| The first start needs all five folders (chosen) | Four sound folders and an empty one have the same bytes as four left ones and an empty one, so nothing less will do. A folder that is lost before the first start now needs `attest`, or another format or restore |

**A copy that ran before format 8.** The earlier test set a candidate aside if it lacked what three others had saved. It missed a trimmed log, an entry that fewer than three
of the sound disks knew to be saved, and every copy that merely followed, since that matched the leader's entries by view and number and kept its own.

| Option | Result |
|---|---|
| Wait unless all five logs are part of the winner's | Not built. A leader that is killed under load can leave an unsaved tail, and an ordinary upgrade would wait |
| A random basis, so that every follower copies the winner's state | Not built. It costs four copies at each upgrade, and a follower keeps its own log wherever the views match |
| Followers compare old entries by content | Not built. It fails where the leader has trimmed, and leaves a copy's entries below a snapshot, from where they can be sent on |
| The candidate compares all five logs, and its run lists those that agreed (chosen) | No loss in the simulator. Of 863 upgrades, 425 waited beside a copy, and 4 with none, where the simulator had trimmed the logs to a dozen entries |

Three guesses were wrong. The candidate's own record of what is saved is not enough, since a second folder of the copy can know more (1 of 1,200 seeds). A checksum of the last command alone
passed different entries after it (4 of 1,200). And a log need not hold a command: five restored backups with an empty last entry waited for good, so such a log is compared by its clients' sessions.

That last rule at first gave each log one checksum, of either kind, and the simulator's judge excused the waits that followed. But the manual says to replace a lost disk before an upgrade. On an idle ledger with a trimmed log,
the refilled disk then holds no command while the other four do, and a real upgrade from 0.7.0 waited for `attest`. Now a tip has both checksums, and the sessions are worked out for the log's end, since the state may lag.
With that excuse taken out of the judge, 2,500 seeds had 1,048 upgrades, and none waited without a copy.
The sessions alone let a copy's folder with another opening entry pass, once in over 20,000 seeds, so the last entries that both logs hold are compared too.

**Claims of left machines.** In 3 of about 17,000 seeds, four machines that were left before the first start answered each other, claimed their numbers, and passed the claims through an
empty fifth replica to the ledger, where a current replica had to start anew. Refusing such claims after the cold start was known did not help, since they had been made before. A process whose disk has missed the latest cold start now gives its claim up too.

## The simulators' exceptions

Each was taken out, to see what it excused.

| Exception | Without it | Now |
|---|---|---|
| An old disk may be set aside as a copy's | 16 of 500 storms fail | Only if it ends in an entry that was never saved. A copy's disk looks the same |
| So may a replaced process's | 2 of 200 seeds with twins | The same condition |
| A process that was replaced before it had recovered may take its number back | 1 of 500 storms with twins | Kept. Two processes that have yet to recover have no order, and the judge still requires three holders |
| A replica that moves back may be superseded | 23 of 300 seeds | Only the one incarnation that went on from before the move, which must end |

Two planted errors had become rare: each showed in 1 of 1,500 storms, where 0.7.0 had 4 and 5. Both need a voter that forgets its vote and recovers at once. The storms gave it an image from the start of the run,
whose seat is gone after any wipe, and a disk without a seat counts only once three others have saved one, which defeats the campaign. With images taken as the leader is cut off, they show in 9 and 6 of 1,500.

## A restart beside two lost machines

This stays open. An earlier design left a note at a stop on purpose, and [was taken out](../bugs/two-lost-and-a-restart.md#why-it-was-taken-out-again). A second was built, and taken out too. Its code is in the commit "Let a replica's process restart without recovering".

| Design | Result |
|---|---|
| The memory is written to `/dev/shm` before every message, and outlasts every stop | The restart worked. But a snapshot of the machine brings back that file and the folder together, even if the replica was stopped. Confirmed records were lost on real processes with one old machine, which 0.7.0 survived |
| A stop on purpose deletes the file | A snapshot after a kill still lost them. And a killed replica kept its incarnation, so no kill in the fault tests exercised recovery |
| No memory outlasts the process | Chosen, since a loss outranks an outage |

Not tried: a process that goes on becomes a new incarnation as soon as three others answer, so that an old note is outranked.

## Reads on full disks

An election needs three writes. The promise goes into a file of its own when `meta` cannot be replaced. The log has up to 2 MiB allocated beyond its end, with its length unchanged, so the format is as it was.
The state is held in memory after a flush has failed. The test uses a real file system of 300 MiB, since the earlier stand-in also failed writes into allocated blocks, as only a file system that copies on write does.

## Checks

`python -m testbed.ledger.sweep operations FIRST COUNT` runs the simulator with copies, restores, moves and returning machines, at about 0.3 CPU seconds a seed.

Before the rules for first starts, about 22,000 seeds had run on successive versions. They found the faults in announcements and claims above. Real processes found four more, for which the simulator lacked a backup in place of a folder,
a copy that went on in its original's run, and a copy from before format 8. It now has all three.

One more seed failed because the simulated client had yet to hear of two moves when the other three replicas stopped. Such a client has no present address, which is a limit. That step now requires that the client has heard of them.

On the final rules, `operations 5000000 100000` passed 99,998 seeds at once. The other two, 5026019 and 5040945, pass since the judge was corrected. It had taken any entry that was saved after three replicas had moved for a breach,
but the first was saved on an acknowledgement that a replica had given from its seat, before its move. A second reader accepted the change, and noted that it also forgives an entry that a mover had synced and not yet acknowledged.

## Open

- `ledger/machine.py` has over 700 lines, and the Promela model has neither runs nor seats.
