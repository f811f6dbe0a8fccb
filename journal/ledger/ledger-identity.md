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

Each rule is needed by itself. `tests/ledger/test_operations.py` takes each out, and the simulator then loses records or sound disks. With runs alone, 1,500 seeds of the copies passed, of which 63 waited for the operator.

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

## What it costs

- An empty disk counts only once three *other* disks have saved its seat. Before, it could finish catching up beside two.
- A cold start saves `meta` once more on each replica.
- Every machine needs one more file, and a restore must replace it.
- The storms show two planted errors less often: first at seeds 1,231 and 1,240, where it took a few hundred. Seats probably hide them, since an emptied voter no longer counts at once, but giving old images their seats did not help. The cause is not traced.
- `ledger move` no longer refuses a fourth move before a first start. Four folders that are left then can start beside an empty one.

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

`python -m testbed.ledger.sweep operations FIRST COUNT` runs the simulator with copies, restores, moves and returning machines, at about 0.17 CPU seconds a seed.

The target of 100,000 seeds has not been run. These were, on a machine that was busy with other work:

| Code | Seeds | Result |
|---|--:|---|
| Before stopped processes went on in this simulator | 8,000 | All passed, after the fix to announcements |
| With those, before the fix to claims | 5,000 | 3 failed, and pass with that fix |
| With three moves at once, and the check of three holders | 7,000 | All passed |
| With the objection to a log past the start of a later run | 2,000 | All passed |

The test against three others' saved commands came later, and has only the seeds in `tests/ledger`.
Before the last two changes, 1,000 storms, 300 cold starts and 300 runs with twins passed too.

Real processes found four faults that these seeds had not. The simulator had no backup in place of a folder, no copy that went on in its original's run, and no copy from before format 8. Only the second has been added (`copies-in-place`).

## Open

- `ledger/machine.py` has over 700 lines, and the Promela model has neither runs nor seats.
