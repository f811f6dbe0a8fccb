# Narrower allowances in the controllers' judge

Several allowances had been added to the simulator's judge although nobody had shown the old check to be wrong. Each was taken out or narrowed, apart from the work on the machine.
This follows [the review of the judges](review-of-the-judges.md), and replaces its rows on clocks, closings and pairs. `test_allowances.py` has records on both sides of most of these limits.

## What was narrowed

| Allowance | Before | Now |
|---|---|---|
| `_is_gone` | A closing gave up a removed holder that was down for a moment, or if any holder ran on an image | Taken out |
| `within_the_models` | A member that was down in the end counted against every earlier group | Only if it was down when the next group was first whole |
| `is_lost` | A pair's replaced key was lost for ever | Only if it has left, its folder is thrown away, and every other member fails before the group is whole |
| `has_lost_time`, and with it `_could_not_wait` | Any clock that ever went back or ran ahead | The later start must be behind an earlier one, and not have heard enough right clocks, or peers that saw its own go back. Hard seed 7100161 then caught `own-clock-only` |
| `waits_are_named` | Any member of either wait. The article "a" also passed for member a | A member that holds up the line's next step, in a warning's list of names |
| `_may_fail` | Too few holders in the end, so later losses excused it | Too few at the closing, at the verdict and in the end. The closing must come first |
| `_may_be_refused` | Any liar in the next group | A quorum has really signed `Ready` |
| `_awaits_a_removed_member` | More absent or forgetful members than may fail | They must be a lasting set, and a member that cannot have forgotten counts only the removed ones |
| Old places and `closing_is_final` | Whatever a liar had signed made a place old, or brought a closed batch | Only what an honest member has delivered, or a quorum has vouched for |
| `Member.receive` | It read the machine's `liar` and `heard` | A first start must count a liar's word unless that liar has made a move of its own toward it |

## Where the judge asked too much

Each was decided from one seed, which is named with its kind of run.

| Seed | It demanded | It now allows |
|---|---|---|
| Hard 700194 | `confirmed` while a removed member was untold | A wait while those of an earlier group that know of the change may all fail, until the folder has confirmed under a later certificate |
| Outages 8810179 | Ordinary lines from an empty folder that had met only a removed liar | That such a folder has met nobody |
| Outages 600002374 | That a removed member stop | That it runs on if the operator closed while it was untold, against the manual, and all that it knows are gone |
| Outages 490001548, relapses 129 | Unsigned history from holders that could all be liars | A wait if an honest holder is down, and a lack if no other is left |
| Plain 600001699 | A liar's closed line that only liars had | `missed`, if no honest member had the line at that time |
| Outages 600334337 | That new members refuse a thief's closed batch | Its delivery before the group is whole, if removed liars overrun an open certificate that had closed it |
| Plain 600337665 | `up` and `confirmed` once a removed member has left | A wait if all that were given its will have failed. That excuses no lost line |
| Relapses 609 | The same | `behind` while the member really lacks something that the removed one had |
| Hard 600344711 | No `unconfirmed` without a fault | That a new member looks dead until it has been dialled |
| Hard 600332795 | A verdict on a line that a correct member had skipped | A wait for absent members, for that line alone, if they would complete a lasting set |
| Plain 600368089 | That a first start count a peer which had gone on to the next epoch | That a status counts only within one epoch, as the rules say |
| Outages 600388646, 600396727 | That a word count at once | That a member listens only between syncs, and that one which knows of its removal keeps no origin's word |
| Relapses 600406138 | That a further reader know a repeat which the first could not | The same `delivery` at both, which `once` judges |
| Hard 600419123 | That a full memory for waiting batches also hold a share | `unconfirmed` once that memory is full during a fault |
| Relapses 116, 707 | Order from a run that had gone back to an earlier certificate | Only what that certificate's model and members can give |

## Old files

`python -m testbed.controller --relapses` restores a device's files along with its folder, and lets it reach only removed members that were never told.
Of its first 1,000 seeds, two showed a second `delivery` of a later key's line, and one showed removed members leaving with history that the new ones lacked.

## Fresh seeds

These ran from seed 600352000 on, each batch on the newest commit of its time, so they span several fixes and include the judge's mistakes above. No commit has passed 100,000.
`STILL_FAIL` in `test_seeds.py` pins a seed of each kind that is still open.

| Kind | Seeds | Failed |
|---|---|---|
| Plain | 16,500 | 3 |
| `--hard` | 16,500 | 4 |
| `--outages` | 16,500 | 9 |
| `--relapses` | 16,500 | 60 |

## Mutants

- `origins-never-ask` has its first form again. Its scenario now restarts the origin, since a run that has signed a fork has another reason to ask. That reason has its own mutant.
- `forget-open-epochs` is caught as a false count and as a lost line. The judge alone does not object to the second, because the machine now forgets only old places.
- `test_fixes.py` pins the promise or the assertion that each undone fix breaks.

## Ports

| Report | Its port now demands | Result |
|---|---|---|
| [`straggler_old_keys`](../bugs/straggler-old-keys.md), [`removed_member_via_straggler`](../bugs/removed-member-via-straggler.md) | No `delivery`, also at the member that was down, and no `replayed` | The second is expected to fail |
| [`abandoned_epoch_convicts`](../bugs/abandoned-epoch-convicts.md) | Recovery on the member's own folder | Expected to fail |
| [`upgrade_two_ids`](../bugs/upgrade-two-ids.md) | One id for a broadcast that is sent again | Expected to fail |
| [`large_flood`](../bugs/large-flood.md) | Few files before an alarm at a program, and 500 ms on a real node's output | It holds. In one run the median was 20 ms, against 20 ms without the flood |
