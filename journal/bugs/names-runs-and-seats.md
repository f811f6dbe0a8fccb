# Trying to break the ledger's names, runs and seats, and format 8

Status: fixed

Everything ran on the real programs, as separate processes on loopback. The scripts are in `journal/bugs/scripts/identity` at 3b2959cd. Run them from the project's root with `PYTHONPATH=.`.
They take the program from `RBF`, and 0.7.0 from `RBF_EARLIER`. A reboot was played by a kill and the removal of the replica's file in `/dev/shm`, and a snapshot with memory by a copy of that file.

## What was found

| How it showed | Cause | Script |
|---|---|---|
| A backup in place of one folder won a cold start, and the four sound disks set themselves aside | A backup listed no runs, so its log seemed to end in run 0, which every disk knows | `backup_in_place.py` |
| Two folders of a copy did that to three sound disks, if the copy had run under 0.7.0 or in the original's place | Nobody tested whether a known run had ended before the candidate's log did | `copies.py earlier`, `in-place` |
| At the first start after the upgrade, two such folders silently replaced confirmed records | All five were in run 0, and the followers copied the winner's state | `copies.py earlier --before` |
| Beside an attested copy's folders, `ledger status` advised a restore from the copy | It took the highest era for the ledger's | `copies.py attested --idle` |
| One machine that returned to a snapshot of its stopped replica lost confirmed records, which 0.7.0 kept | The file in `/dev/shm` came back with the folder, [as it had once before](two-lost-and-a-restart.md#why-it-was-taken-out-again). That file is gone again | `stopped_snapshot.py` |
| A takeover ended a second `--time 12` request for one size after 1.9 s | The coordinator read the start of its search from a field that format 8 no longer set | `takeover_ends_time.py` |

Each was run again on bdd54e8a. The third and fourth now wait for the operator and say why, which `copies.py` still prints as `BUG: reads [503]`. The others pass.

## What held

| Tried | Result |
|---|---|
| `upgrade.py`: four used ledgers of 0.7.0, two with a withdrawal, with three rounds of kills in the first start | 2,970 replies were equal before and after, but for `status` and the new field `assumes`. So were three backups, restored by each release |
| `churn.py`: moves, old and empty disks, returning machines and kills in cold starts and moves | 193 faults in six runs, and none of 6,423 records lost |
| `restores.py`: a restore beside old folders, names, coordinators and tokens | No wrong answer |
| The [recorder](../../testbed/recorders/cluster), seed 8106, on bdd54e8a | 14,757 calls, 30 faults, 3,513 jobs, 208 requests on networks or with steering. None of 94 tests broke |
| Seeds 8101 to 8103, before the fixes | 31,966 calls and 67 faults. They showed the takeover, and the three false alarms below |
| Its `shapes` and `withdrawals`, 100 s each, before the last fixes | 167 jobs; 2,766 calls, 35 faults and 3 withdrawals. Nothing broke |

The recorder could list a link twice, which is now refused, so it leaves the overridden entry out. Two of its tests ask too much, and are unchanged. One forbids an ended request to lose its warning about
an installed plan, which is worked out at each read. The other wants plans from `--time 0.5`, which 4 of 93 such requests missed with no fault.

## The eight limits that no system was said to avoid

| Limit | Does it stand? |
|---|---|
| Three disks rolled back, or a snapshot with memory | Only after a reboot, and for a running replica. A stopped one is safe again. The file in `/dev/shm` could have shown a third rolled-back disk, and did not (`rolled_back.py`) |
| Left folders start by themselves | For a whole set, by argument. Four that were left before a first start are a choice, since `move` once refused the fourth |
| `attest` cannot be tested | Yes, by argument |
| A reboot beside two lost machines waits | Yes, by argument. Any restart now does |
| A restored ledger knows no later dispute | Yes, by argument |
| The ledger waits beside a copy's folder | For an idle original, as run. One that had gone on set an attested copy's folders aside unaided. A copy that moved a replica was not tried |
| Five dead addresses | Yes, by argument |
| Reads wait on full disks that copy on write | Only for this design, since Viewstamped Replication can elect without a disk. Not run |

## Not tried

- A copy of 0.7.0 whose log has been trimmed past the original's last command. The new comparison cannot see it, so it may still win the first start.
- A moved copy's roster, which might lead a process with an old list to the copy.
- Folders that moves under 0.7.0 left behind, `--old-folder-is-gone`, the upgrade under `up`, revocations under faults, real reboots and real power loss.
