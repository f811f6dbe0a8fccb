# A review of loosened tests, unexplained failures and ports that were made from names

This review was made before 0.7.0, by a model that had loosened none of these tests. A verdict rests on reading unless it names a run. Runs were on one machine of 32 cores, with a load average of 40 to 90.
The controller's simulator and `chaos controllers` were reviewed separately.

## Expected failures that became tests of limits

| The old test demanded that | Verdict |
|---|---|
| With two machines lost, a third may restart | For a reboot it was wrong, since the disk cannot be told from an old one. The restart of only a process remains an expected failure |
| Attesting an old image loses nothing | It was wrong: no disk in reach has the records, and the image has a sound disk's bytes. Two tests show that nothing is lost unless it is attested |
| A restored ledger serves no key that was disputed after the backup | It was wrong, since only the lost disks knew. The new test demands a new proof and a new live run |
| A cut log beside an emptied `floor` of format 3 is noticed | It was wrong, since a power loss leaves the same bytes. The new test demands that the disk opens as one that may be old |
| A cut-off coordinator refuses a revoked token | It asked for what nobody in reach knows, so it could pass only if good tokens were refused too. That is a choice, and the new tests are **weaker**: they allow `whoami` and a `status` that names no work, and refuse all else |
| A request ends though no live run can finish | It was wrong, since it contradicts the promise that a winner has been run. The new test demands the reason, and an end after a repair or a cancel |
| A check waits for a worker that is long away | Restored at the scheduler, as `test_a_check_waits_for_workers_that_are_away_for_over_ten_minutes` |
| An answer awaits a cheaper find that needs shards | It is a choice, since such a proof may take days. The new test is **weaker**: the find must be named, and appear once it is proved |
| A new leader answers on full disks | Restored, as an expected failure in `test_disk_faults.py` |
| A replica is filled though its set-aside folder takes the room | Restored for a damaged folder whose `meta` can be read. The old test destroyed `meta`, and was wrong there: that folder may be a fenced one with the only copy of a record |

## Other loosened tests

| Test | Verdict |
|---|---|
| A liar's files are paced | Restored with the old limit of 20 files in 1.5 s, in `test_traffic.py` |
| A member keeps its lock on an old or empty folder | The old test was right, and 0.5.0 passed it. It is restored in `test_patient_liars.py`, where **both cases are expected failures**: a member that is `up` again votes for a rival in a slot that is still undecided. Seven ways of using that vote split nothing |
| The cluster's recorder accepts a 409 | The recorder that was loosened was not kept. Today's accepted a 409 on any call, and now only on a `PUT`, where it checks that the body differs. It cancels no task, so nothing outside the product judges that 409 or draining workers |
| It waits longer for live runs | Today's has the old limit of 40 s, and demands every run |
| The upgrade test accepts other accounts after a restore | That script was not kept, so its difference cannot be traced. `test_earlier_formats.py` demands the old answers from restored backups, with their accounts |
| Corpus lines 908, 909, 998 and 1613 | The old labels were wrong, since each name can be read in two ways. But the new ones allowed any question or refusal. `test_doubtful_names.py` demands exactly one question, and the old result once it is answered |
| The shipped policy's test left out the steps before the first plan | It counts them again, and demands a gain of 1.5 with them and 3 without. The first form demanded 2, which the policy does not reach |
| The margin of the stall's dial fell from a mean of 1.3 to one round of 1.2 | Restored over twelve rounds, with both limits. The old four rounds were too few: their mean is 1.30, and that of twelve is 1.41 |
| Each sweep got half of the differential cases | Restored. Each case tries both, and each sweep must decide 50 passes and 50 failures for each seed |
| The exact table of promises | It moved to `docs/internals/chaos.md`, with resizing in promise 15. No judge changed with it |
| CI skips 13 tests | Twelve need TLC and one drat-trim. Neither was found in Debian 12 or conda-forge, so they stay. The one passed with drat-trim built from its source, and the twelve were **not run**. Tests of systemd, promtool and disk images ran here |

## Failures without a cause, and changes without a review

| Lead | Verdict |
|---|---|
| `test_a_real_search_saves_notes` | **Cause found.** Its seed was random, and before 4304f4e8 an untrained search had lessons only when its per-node walk ran. On that commit's parent, seed 49 of 0 to 50 fails, and the others take 1 to 28 of the 50 CPU-seconds. Today seeds 0 to 49 pass in at most 5 |
| The controller's order at 6182fa6e | The run's record is gone, so the cause is likely and not proved. That commit delivers `close` before `open` in the test of 55701f40, which passes today. Two more runs of `chaos controllers` on that commit held |
| Promise 15 at 6182fa6e | The same holds. That commit says `none-found` where resizing gives 27 messages in the test of 4fac4c6c, which passes today. It takes a race between two proofs, which fits a single failure. `chaos` was not repeated |
| A run with `--strike` did not end in 420 s | It was probably only slow. With the same faults, and groups and visits scaled to 5 workers, all 78 groups ended in 396 s, and the workers were 96% busy. Another run of 40 ended too. It was **not** repeated at full size |
| A planted bug keeps a proof that nobody waits for on a full worker | The old test never filled the worker. `test_giving_way.py` catches it, and also a scheduler that ignores lateness |
| d10629b4 | Sound. It adds four planted bugs and three altered histories, and changes no existing case. Its edit to the judge compares the same sizes as before |
| The deadline in `testbed/ledger/faults.py` | It is the same tick. The clock starts at 0, `run` sets it to exactly `STORM_TICKS`, and ending the storm takes no time |

## The 39 scripts that cannot run on 0.6.0

Each report's steps were compared with [its port](../controller/ported-scenarios.md). *Old epochs* and *patient liars* are new files in `tests/controller/simulation`, and *slips* is one in `tests/controller/runtime`.
A test is named by a part of its name. The simulator counts no processor time.

| Script | Verdict |
|---|---|
| `old_epoch_forgery` | The port's liars had been removed. Added: old epochs, `forges_nothing_in_an_earlier_epoch`, with one and two present liars and a sleeper |
| `forgery_after_seal` | The port struck only a sleeper. Added: the same test without one, and `a_removed_liars_vote` after 2 and 30 s |
| `removed_liar_votes` | The port's batch was the liar's own. Added: old epochs, `a_removed_liars_vote`, with a forgery and a blocked lane |
| `straggler_old_keys` | The port had no present liar or leaked key. Added: old epochs, `a_removed_liar_and_a_present_one` and `a_leaked_old_key`. The second is **weaker** than the report, by a stated limit: the line may come as `replayed` |
| `two_removed_members` | As strict |
| `removed_liar_fires` | As strict. A missing parent is the only wait that a batch can name |
| `removed_member_via_straggler` | The same steps. It is **weaker**, as the report allowed: the line is no `delivery` at members that knew of the removal |
| `epoch_ahead_never_seals` | No member of the port was ahead. Added: old epochs, `a_certificate_ahead` |
| `epoch_ahead_stalls` | As strict |
| `new_member_seals_early` | The port added one member under one model. Added: old epochs, `new_members_start_first`, with replacements and liars |
| `more_liars_lost` | The ports had no liar, or a pruned history. Added: old epochs, `one_of_its_two_holders` |
| `more_liars_split` | The port never raised the model. Added: old epochs, `a_last_vote` |
| `many_streams` | The port had 40 epochs and no head start. Added: old epochs, `530_epochs`, which compares the sets itself, since the judge takes minutes |
| `new_member_up_early` | As strict, at three phases of the timer |
| `seal_as_receipt` | No frame restores a member's state now, so it has no trigger. `twist_messages` sends members their own messages |
| `two_versions` | It has no trigger, since an id covers the time. The judge checks one version for each id |
| `never_skips` | The port's liar voted, so no alarm needed the returning member. Added: patient liars, `rising_claims` |
| `skip_crawls` | No liar served every second slot. Added: patient liars, `every_second_pruned_batch` |
| `slow_source` | The port had no dead origin, and lacked `--own`. Added: patient liars, `answers_first` and `its_own_lines_slowly` |
| `pause_crawl` | As strict: level within 10 s, after at most six skips |
| `pruned_payload_stall` | As strict: a dead peer, 15 s and at most two skips |
| `held_recovering` | The port's lane did not grow, and one member restarted. Added: patient liars, `grows_behind_a_hole` |
| `stale_mark` | The port had no liar and no lost folder. Added: patient liars, `a_greeting_from_before`, which catches a planted doubt |
| `blames_correct` | The port filled no quota and read no alarm. Added: patient liars, `junk_in_a_correct_origins_lane` |
| `payload_leak` | The port's winner did not hold the loser's digest. Added: patient liars, `losing_bodies` |
| `stalled_buffers` | The port used one slot. Added: patient liars, `unfinished_bodies`. This and the last also pass with a far larger quota, so they test the total and not that quota |
| `large_flood` | The port had no files. Added: patient liars, `files_in_both_lanes`. The time of a real member's output is **not** covered |
| `cpu_share` | The port floods with empty frames and measures no share. **The fault is partly back**: a peer is charged for reading its frames, but not for the turns that they cause. In one run on sockets, `Again` took 32% of a core, of which 13% was charged. `test_turns.py` has it as an expected failure |
| `rollout_power_cut_loses_events` | As strict. The file is cut back to its last sync |
| `cancelled_reconfigure` | As strict. Settling demands that each member shows every other as `up` |
| `abandoned_epoch_convicts` | As strict on blame. It is **weaker** on recovery: the member needs an empty folder, as `rare-failures.md` explains |
| `renumbered_rollout` | The port compared certificates only. Added: slips, `numbered_anew`, which starts on the old folder |
| `folder_lock_dropped` | The port tested only the lock. Added: slips, `a_second_start`, with the ten broadcasts |
| `upgrade_prunes_history` | As strict, with the same limit and count |
| `upgrade_two_ids` | As strict for what each member had delivered. For a copy that is sent again, another test demands one `delivery` at each member, but not the same id |
| `exit_0_without_live_run` | As strict |
| `live_run_never_retried` | As strict, in three tests of the worker and the catalog |
| `next_winner_never_run` | As strict |
| `upgrade_answers_change` | As strict: 150 simulated runs with differing bases, and kills during each format's upgrade |

With signatures unchecked, the new tests of forgery fail wherever the liars vote or hand over.
