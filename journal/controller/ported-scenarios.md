# The old controller's tests, and where each went

The old machine's tests and bug scripts are at b61f0fd. They spoke its wire format and read its private state, so none could be kept.
Each was ported by its *situation*: who is down, who lies, what changes, and what the programs must then see. Most of the old tests differed only in
which mechanism they aimed at (a seal, a parcel, an endorsement), so several often became one parametrised scenario.

The ports are in `tests/controller/simulation`. Below, `handover: a_gap_is_skipped` means the tests in `test_handover.py` whose names begin with
`test_a_gap_is_skipped`. Nearly every port ends in `World.rest`, which runs the whole judge, so it also checks forgery, order, repeats, the counts in
`missed`, needless replays and health. *Runtime* and *certificates* mean `tests/controller/runtime` and `tests/controller/certificates`.

The bodies of `test_only_holder`, `test_scenarios`, `test_slow_links`, `test_shares`, `test_relaying`, `test_payload_shares`, `test_line_at_the_seal`,
`test_true_health`, `test_catching_up` and `test_blame` were read, and their sizes, rates and time limits carried over. The other files and the scripts
were ported from their names and docstrings.

## Where a port asks less

| The old test asked | The port asks | Why |
|---|---|---|
| A member that cannot fetch never shows itself `up` | The same from ten seconds on | The design shows `behind` after ten seconds |
| Links that are down raise an alarm in 16 seconds | In 19 | The news travels with the heartbeat |
| Without a position, what was sent after a clean stop is a `delivery` | Only what follows its origin's word | No member can tell a restart from an old copy |
| A new member's first line is a `delivery` at a member that has no position | The same at one that has a position now | The same |
| Versions follow the group's clocks, and a liar's version outranks nothing for ever | Versions rise along a chain, and a new certificate outranks all before | Nobody follows clocks |
| A removed member's line is `replayed` a minute after the seal | At once | Stricter |
| Void keys cannot add a second value | All deliver both, as `replayed`, until the epoch is closed | One member's word must be enough |
| A liar's id never comes with two versions | The judge's `one_id` | An id is the batch's hash, so no scenario can even try |
| An origin sends at most 1,000 lines a second beside others | A liar's batches are passed on at most every 5 ms | Work now goes by batches |
| A member takes 8,000 bytes and more of lent history | Nothing | No history is lent. `bounds: an_endless_flood[pester]` has the requests |
| A trickling holder of files is given up in 15 seconds; one that keeps breaking off, in 60 | `catching_up: a_liar_that_alone_has_old_lines`, with short lines only | Transfers resume, so a broken one loses nothing |
| The count in `missed` covers a liar's second values | Only that some `missed` names the origin | The judge cannot tell which places a member has skipped. `sleepers` has scripted counts |
| No id is a `delivery` twice after lost disks | The same, unless reader and origin have both lost their folders and no peer shows the batch | It is a stated limit |
| A member with an old disk never contradicts its lock | Only one with its own folder | There are no receipts. A round cures the stuck slot |
| A confirmed line survives any change that `keys` accepts | The seeds owe it across a change of roster only if a correct member has delivered it | The seeds also make changes that `keys` refuses. `handover: a_confirmed_line_with_two_holders` is scripted |
| A liar cannot use a false first start's peers being down (expected failure) | Nothing | It stays a stated limit |

## Test files

An expected failure of the old suite is marked *X*. Each now passes in its port, unless the row says otherwise.

| Old file | Port |
|---|---|
| `test_age_of_a_seal` | `removal: a_stolen_keys_lines`, `a_removed_member_stops`. No clock decides it any more |
| `test_blame` | `liars: no_lie_makes_a_correct_member_look_bad` (with hearsay); `lost_folders: a_false_first_start`, `nor_does_it_if_a_peer`. The share of the processor is runtime's. *X* stays a limit |
| `test_carried_tails` | `handover: what_follows_a_gap`; `liars: a_fork_that_a_liar_hands_over` |
| `test_catching_up` | All of `catching_up`; `events: a_lost_line_is_never_confirmed`; `health: a_member_that_cannot_fetch`, `a_new_member_is_up_nowhere`; `handover: a_new_member_gets_the_history_of_many_epochs`. Witnesses, summaries and streams are gone: a hash proves each ancestor, and a lane has one order (*X*) |
| `test_changes` | Certificates |
| `test_comparisons` | `removal: all_deliver_both_sides` (both *X*: one holder, and pruned) |
| `test_controller`, `test_damage`, `test_disk`, `test_input`, `test_listening`, `test_node`, `test_output`, `test_power_loss` | Runtime. Also `events: power_cuts`, `equal_payloads`; `traffic: a_lone_line`, `an_urgent_line`; `health: a_member_whose_disk_hangs` |
| `test_deferred` | `events: an_origin_that_has_skipped_its_own_lines`. No line is deferred |
| `test_endorsements` | `handover: a_gap_is_skipped_by_all`, `what_follows_a_gap` (*X*: its origin stays); `liars: a_fork_that_a_liar_hands_over` (*X*); `removal: all_deliver_both_sides` |
| `test_fetch_at_a_change` | `handover: a_change_may_come_at_any_moment` |
| `test_greetings` | `events: with_its_position`, `without_a_position`, `the_first_lines_of_new_members` (*X*: a quorum of new ones), `a_member_that_is_to_be_removed`; `lost_folders: a_liar_cannot_have_a_line_delivered_again`. Hearsay about lives is gone, so a link that is down now gives `replayed` without a position |
| `test_handover` | `handover: what_a_dead_origin_told`, `a_confirmed_line_with_two_holders`, `what_a_liar_made_one`, `under_a_uniform_model`, `a_crash_at_any_commit`, `an_origin_that_slept`; `removal: no_number_of_removed_members`, `a_stolen_keys_lines` (*X*); `health: a_member_that_does_not_hand_over`; `lost_folders: what_it_accepts_in_an_epoch`. Nothing is unsigned, and no change waits for holders (*X*) |
| `test_joining_after_upgrade`, `test_unsigned`, `test_unsigned_delay` | No epoch is unsigned (*X*). `removal: no_number_of_removed_members`; `handover: a_new_member_that_sleeps` |
| `test_last_version` | `lost_folders: its_versions_rise`; `removal: removed_members_do_not_set` |
| `test_liars` | `liars: within_an_epoch`, `one_liars_word`, `batches_behind_a_hole`, `a_frame_that_no_correct_member_sends`; `bounds: an_endless_flood`; `catching_up: votes_for_which_there_was_no_room`. Tampering, strangers and slow reading are runtime's |
| `test_liars_and_restarts` | `liars: what_one_member_alone_decided`, `batches_behind_a_hole`, `no_lie_makes[greet_falsely]`. Two liars with restarts are left to the seeds |
| `test_line_at_the_seal` | `handover: an_origin_that_slept`, in the same 1.5 seconds |
| `test_lone_pruner` | `handover: what_follows_a_gap` (*X*); `liars: a_liars_counts`, `a_lane_that_is_flooded`; `bounds: an_endless_flood`; `removal: removed_members_cannot_make_a_sleeper_skip` |
| `test_lost_claims` | `lost_folders: what_only_a_lost_folder_had`; `health: nobody_is_behind`; `handover: what_a_dead_origin_told` |
| `test_lost_disks` | All of `lost_folders`; `health: nobody_is_behind`, `a_new_member_warns` |
| `test_mishaps`, `test_simulation` | `seeds`, `mutants`, `designs` |
| `test_missed_counts` | The judge's `counts_are_true`, which demands the exact count where an origin is correct and has one chain; `catching_up: counts_of_missed_lines` |
| `test_model` | `model`. The Spin models described lives and gaps, which are gone |
| `test_needless_replays` | The judge's `replays` and `once`; `events: with_its_position`; `handover: lines_that_were_delivered_but_not_confirmed`. No line is sent again |
| `test_old_disks` | `lost_folders: it_rejoins_by_itself`; `events: a_replay_that_is_interrupted`, `a_position_of_a_lost_folder`. Also runtime |
| `test_old_formats`, `test_old_ids` | Certificates |
| `test_only_holder` | `catching_up: the_only_holder`, `a_holder_is_not_given_up`, `files_arrive` (*X*: two origins), `a_liar_among_the_sources`, `it_does_not_chase`, `a_fault_of_its_own`. *X*, a slow correct holder, passes within a share (`within_a_share`), and beyond it may still end in `missed` |
| `test_open_limits` | `lost_folders: its_versions_rise`, `a_clock_that_ran_ahead`, `a_liar_cannot_have_a_line_delivered_again`; `removal: removed_members_do_not_set`, `all_deliver_both_sides` |
| `test_parcels`, `test_parcels_after_a_skip` | `liars: a_fork_that_a_liar_hands_over`, `a_liar_that_keeps_raising`, `a_lane_that_is_flooded`; `removal: a_stolen_keys_lines`; `catching_up: a_skip_keeps_the_order` |
| `test_payload_shares` | `bounds: an_endless_flood[losing_bodies]`, `[unfinished_bodies]`; `catching_up: a_liar_among_the_sources`; `liars: batches_behind_a_hole`. The limit of 8 MiB a second on a liar's files has no port |
| `test_positions` | The judge's `positions`; `events: a_position_of_a_lost_folder`. Also runtime |
| `test_put_back_beside_a_liar` | `lost_folders: such_lines_arrive_beside_a_liar` |
| `test_receipts` | There are no receipts. `liars: no_lie_makes[twist_messages]` hands members their own messages back |
| `test_relaying` | `traffic: a_liars_flood_is_passed_on` |
| `test_restarts` | Runtime. Also `liars: a_member_keeps_its_lock`; `catching_up: lines_cross_any_number_of_resets`; `bounds: steady_traffic`; `traffic: steady_traffic_and_restarts` |
| `test_rising_gap` | `liars: a_liar_that_keeps_raising` |
| `test_scarce_history` | `handover: the_newer_history_does_not_push_out`, `what_follows_a_gap`; `bounds: an_endless_flood` |
| `test_scenarios` | `liars: a_liar_that_fills_its_quotas`, `a_liars_lines_push_only_its_own`, `a_liar_that_connects_again`, `within_an_epoch`; `traffic: a_file_on_slow_links`; `health: members_and_links`, `a_line_that_stays_unconfirmed`; `events: a_new_member_gets_old_commands`; `lost_folders: restarts_and_losses`; `catching_up: one_holder_is_enough`; `handover: a_change_stops_no_deliveries`. The manual's program is runtime's |
| `test_sealed_epochs` | All of `removal` |
| `test_sealing` | `handover: a_change_stops_no_deliveries`, `the_old_epoch_runs_on`, `a_member_that_is_a_certificate_ahead`, `a_group_that_grows`, `members_that_read_a_new_certificate`; `liars: a_pair_runs`. A second certificate with one number, and another group's folder, are certificates' and runtime's |
| `test_second_slots` | No line has two slots (*X*). The judge's `signed again` checks that |
| `test_shares` | `liars: an_origin_cannot_keep_a_body`; `traffic: a_file_goes_on`, `a_distant_peer`; `catching_up: a_member_that_had_no_room`, `two_members_that_lack`; `handover: what_a_liar_made_one`; `lost_folders: it_recovers_though` |
| `test_sleepers` | `removal: all_deliver_both_sides`, `removed_members_cannot_make_a_sleeper_skip`; `handover: an_origin_that_slept`, `what_a_dead_origin_told`; `catching_up: within_a_share` |
| `test_slow_links` | `catching_up: over_slow_links`; `health: nobody_is_behind` |
| `test_stranded` | `lost_folders: what_it_accepts_in_an_epoch` (*X*: it changes alone), `such_lines_arrive` (*X*: its origin dies), `a_member_that_lost_its_folder_after_its_handover` |
| `test_true_health` | `health: a_peer_that_lacks_a_line`, `a_new_member_warns`, `a_member_is_behind_while`; the judge's `up_means_level` and `all_is_well` (*X*) |
| `test_void_slots` | `removal: a_removed_liar_cannot_leave_a_line`, `removed_members_cannot_make_a_sleeper_skip` (*X*); `handover: the_origin_of_such_lines`. No value waits for another |

## Bug scripts

A script is named without its folder. Those of release 0.4.0 were never in the repository, but each has its page in `journal/bugs`.

| Scripts | Port |
|---|---|
| `after_gives_replayed`, `after_replays_new_member`, `after_replays_across_a_change`, `joiner_gets_new_alarm_replayed`, `lost_greeting_replays_for_ever`, `skipped_greeting_replays_for_ever`, `new_lines_replayed_after_skip`, `stale_mark` | `events: with_its_position`, `without_a_position` |
| `one_link_down_replays` | `events: without_a_position`. It now needs one connection to the origin, or a position |
| `two_joiners_greet_nobody`, `joiner_meets_a_replacement`, `leaver_is_not_greeted` | `events: the_first_lines_of_new_members`, `a_member_that_is_to_be_removed` |
| `own_new_alarm_is_replayed`, `own_alarm_replayed_after_seal` | `events: an_origin_that_has_skipped`; `handover: an_origin_that_slept` |
| `confirmed_for_lost_id`, `refused_position_accepted_later` | `events: a_lost_line_is_never_confirmed`, `a_position_of_a_lost_folder` |
| `blip_ends_overlap`, `new_member_seals_early`, `epoch_ahead_stalls` | `handover: the_old_epoch_runs_on`, `a_change_stops_no_deliveries`, `a_member_that_is_a_certificate_ahead` |
| `model_change_splits_set`, `skipped_epoch_splits_set`, `ninth_epoch`, `more_liars_split`, `more_liars_lost`, `growth_blocks_new_members`, `sleeper_of_old_release_loses_lines` | `handover: what_a_dead_origin_told`, `what_a_liar_made_one`, `a_group_that_grows`, `a_confirmed_line_with_two_holders` |
| `sleeper_prunes_its_lines`, `many_streams`, `stale_bundle_wedge` | `handover: what_follows_a_gap`, `a_new_member_gets_the_history_of_many_epochs` (40 epochs, since nothing counts streams), `members_that_read_a_new_certificate` |
| `restart_repeats_pruned`, `liar_makes_origin_repeat_history`, `refilled_origin_repeats_its_history`, `first_copy_after_skip`, `two_versions` | `handover: lines_that_were_delivered_but_not_confirmed`, and the judge's `signed again` and `one_id` |
| `forgery_after_seal`, `old_epoch_forgery`, `straggler_old_keys`, `two_removed_members`, `sleeper_seals_alone` | `removal: no_number_of_removed_members`, `all_deliver_both_sides` |
| `epoch_ahead_never_seals`, `removed_member_via_straggler`, `removed_liar_fires`, `removed_liar_votes`, `parcel_in_reserve` | `removal: a_removed_member_stops`, `a_removed_liar_cannot_leave_a_line`, `a_removed_liars_votes`, `a_stolen_keys_lines` |
| `parcel_lands_at_one`, `pruned_slot_hides_parcel`, `gap_told_to_one`, `parcels_blame_correct` | `liars: a_fork_that_a_liar_hands_over`, `a_liar_that_keeps_raising` |
| `liar_opens_streams`, `parcels_open_streams`, `liar_overflows_missed`, `answers_evict_correct_lines`, `payload_leak`, `stalled_buffers` | `bounds: an_endless_flood`; `liars: a_liars_counts`, `a_lane_that_is_flooded`, `a_liars_lines_push_only_its_own` |
| `blames_correct`, `seal_as_receipt`, `held_recovering`, `pair_with_liar_model_stalls` | `liars: no_lie_makes`, `batches_behind_a_hole`, `a_pair_runs` |
| `blip_skips_history`, `equal_histories_stuck`, `stuck_shows_up`, `pruned_payload_stall`, `pause_crawl` | `catching_up: a_fault_of_its_own`, `it_skips_what_all_have_pruned`, `one_holder_is_enough`, `a_body_that_was_pruned`, `it_does_not_chase` |
| `never_skips`, `skip_crawls`, `slow_source` | `catching_up: a_liar_that_alone_has_old_lines`, `a_liar_among_the_sources` |
| `skip_breaks_order`, `missed_undercounts`, `half_a_payload_holds_a_flow` | `catching_up: a_skip_keeps_the_order`, `counts_of_missed_lines`; `health: nobody_is_behind` |
| `slow_link_never_catches_up`, `files_take_turns`, `resets_starve_large_files`, `resets_waste_transfers` | `catching_up: over_slow_links`, `a_holder_is_not_given_up`, `files_arrive`, `a_link_that_keeps_being_reset` |
| `new_member_up_early`, `hung_disk_says_up` | `health: a_new_member_is_up_nowhere`, `a_member_whose_disk_hangs` |
| `restored_member_is_mute`, `upgrade_sleeper_is_mute`, `closed_unsigned_epoch`, `stranded_lines_blame_a_member`, `joiner_warns_of_stranded_lines`, `joiner_waits_for_stranded_line`, `lone_restart_names_stranded_line` | `lost_folders: what_it_accepts_in_an_epoch`, `such_lines_arrive` |
| `one_wrong_clock_spreads`, `removal_forgets_the_clocks`, `older_line_outranks_urgent` | `lost_folders: a_clock_that_ran_ahead`, `its_versions_rise`; `events: versions_follow_the_order_of_the_calls` |
| `large_flood`, `cpu_share`, `known_bugs` | Their limits on processor time need real processes: runtime, and `chaos controllers`. The traffic is in `bounds: an_endless_flood` and `traffic: a_liars_flood` |
| `alarm_freezes_node`, `slow_reader_blocks_alarm`, `sighup_at_start`, `second_iterator_duplicates`, `stale_unconfirmed`, `rot_forges_delivery`, `rollout_power_cut_loses_events`, `dead_reader`, `full_output_file`, `cancelled_reconfigure`, `accepted_out_of_line_order`, `stop_leaves_lines_unanswered` | Runtime |
| `abandoned_epoch_convicts`, `renumbered_rollout`, `upgrade_prunes_history`, `upgrade_two_ids` | Certificates |
| `void_keys_stay` | A folder holds no keys |
