# What 100,000 fresh seeds still find

[A later entry](rare-failures.md) has the cures for the seeds below.

Seeds 1,000,000 to 1,099,999 ran on commit ef08bbd4, and eight failed. Each is an expected failure in `tests/controller/simulation/test_seeds.py`. None of the cures below is in the code.
"Tried" means that a trial patch made that one seed pass, and that nothing else was run on it.

| Seeds | Rule | What happens | A cure for the kind |
|---|---|---|---|
| 1040336 | 12 | A member delivers a batch, loses its folder, and is shown `up` 50 ms later, while only the origin holds the batch. The origin then loses its folder too, so the batch is lost | A starting member is `up` only once it holds the heads with which its peers greeted it |
| 1076286 | 10 | One member delivers a liar's fork just before a closing. Another has forgotten that place, and stays silent | Report unconfirmed closed batches at forgotten places too. Tried; it risks a needless `missed` |
| 1086131, 1013252, 1077243 | 9 | Some members give up a flooded lane and stop voting, so another's delivery never becomes stable. These seeds run without rounds and pass with them, but rounds are rationed | Spread the proof of flooding, so that all give up together |
| 1044537 | 3 | In a lane that was given up, a ninth vouch is evicted at once and counted again without end. A liar can cause this | A vouch that changes no tip wakes nothing. Tried |
| 1020012 | 10 | A member reports a closed batch as `missed` while it holds a descendant that is not yet stable, and then delivers both | Report only after the lane's open handovers have settled. Tried |
| 1071599 | 1 | After losing its folder, an origin signs at a place that a peer has skipped, although it has seen the higher head. The judge's test for starving also lacks the exception for old lines | Sign nothing on a branch that was passed by until the higher head is delivered |

## On real processes, with the machine's load above 100

- `chaos controllers` at n=16 on six shared cores, seed 201, failed in the attack `rounds`. The liars forced four rounds within the 15 s limit. All 14 correct members reached the last round and went on
  delivering, so they seem slow and not stuck, but the run ends there and does not show a recovery. A guess: a change takes longer than the 2.5 s between rounds, so a peer's round should be granted only once the group is level.
- A member whose links stall for half of the time lacked a quarter of the broadcasts 30 s after a cut. The last change to the window for bodies had passed the same two runs on a quieter machine.
- Seven members under `crash:3`, with a share of 4 MiB and a history of 16 MiB, were still behind 90 s after their faults had ended, some lacking batches that they could neither fetch nor skip. This has not been diagnosed, and may be a real stall.
