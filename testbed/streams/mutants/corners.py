"""The clauses for starts, receipts, forced closings and slow peers."""

from testbed.streams.mutants.table import (
    BACKLOGS,
    CHANGING,
    CONFIRMING,
    CONTEXT,
    KEEPING,
    LISTING,
    OPENING,
    PAST,
    PULLING,
    RECEIPTS,
    SALVAGING,
    SIGNING,
    SKIPPING,
    VOTING,
    VOUCHING,
    add,
)

# fmt: off
add("6 uniform trusts a decision", "a_uniform_delivery_does_not_rest_on_a_vote_that_nobody_has_heard",
    VOUCHING + "_deliver", "not epoch.uniform", "True")
add("6 uniform trusts a decision among liars", "a_liar_gives_one_member_the_body",
    VOUCHING + "_deliver", "not epoch.uniform", "epoch.has_liars")
add("3 a start is trusted", "an_image_sends_no_command_beside_those_that_lack_its_last",
    PAST + "is_known", "", "return True")
add("3 only commands wait", "an_ordinary_broadcast_waits_like_a_command",
    SIGNING + "_may_sign", "self._past.is_known(urgent=False)", "True")
add("3 a start does not fetch its past", "an_image_follows_a_command_that_no_honest_set_in_reach_shows",
    PAST + "_level", "", "return peers")
add("3 six of seven are strong", "three_images_send_no_command_beside_six_of_seven",
    "epochs:Epoch.may_fail_in_turn", "2 * self._most_faults", "(self._n + self._most_faults) // 2")
add("3 any quorum of a network is strong", "a_network_waits_for_more_members_than_two_placements_cover",
    "epochs:Epoch.may_fail_in_turn", "members & ~faulty", "members")
add("3 a rival changes nothing", "a_running_member_waits_anew_once_a_second_copy_has_outranked_it",
    PAST + "is_known", "", "if self._known_below[urgent].epoch: return True")
add("3 a listing is an answer", "a_listing_counts_only_once_the_peers_counts_have_followed_it",
    PAST + "awaited", "self._told.get(peer) is stream", "True")
add("3 counts wait for the heartbeat", "a_listing_is_followed_by_the_counts_that_would_wait_for_a_heartbeat",
    "statuses:Statuses._tell_past", "", "return")
add("3 attest waives the peers in reach", "an_attested_start_still_fetches_what_its_peers_show",
    PAST + "awaited", "", "if self._opening.is_attested: return []")
add("3 a first start waits", "a_first_start_sends_beside_a_quorum",
    PAST + "__init__", "", "is_first = False")
add("3 an alarm waits behind commands", "an_alarm_passes_the_commands_that_wait",
    SIGNING + "_make_way", "", "return")
add("3 a command follows only the highest stream", "a_command_follows_one_that_an_early_alarm_has_not",
    "reading.log:Log.highest_command", "", "return self._lane(place)[1].highest_stream")
add("an alarm makes a command late", "an_early_alarm_makes_no_command_late",
    "history:History.has_command", "", "return True")
add("7 an early alarm is confirmed", "an_early_alarm_is_not_confirmed_before_its_past_has_come",
    CONFIRMING + "rank", "stream is self.early", "False")
add("7 a new start's count is a receipt",
    "lost_folders_confirm_nothing_until_a_strong_set_has_answered_them",
    CONFIRMING + "holders", "peer.standing.is_admitted", "True")
add("7 a start that no quorum lists is a holder",
    "a_folder_that_only_the_origin_and_a_liar_knew_is_not_taken_for_a_new_members",
    PAST + "advance", "self._has_been_answered and self._has_been_listed", "self._has_been_answered")
add("1 a folder that seems new is up",
    "a_folder_that_only_the_origin_and_a_liar_knew_is_not_taken_for_a_new_members",
    OPENING + "_find_no_past", "not read_note(context.store, CONVERTED, bool, False)", "False")
add("a batch names no process", "a_command_is_new_though_an_honest_set_has_it_when_it_first_answers",
    "reading.meetings:Meetings.heard_of", "", "return set()")
add("no process is passed on", "a_command_is_new_to_a_start_that_cannot_reach_its_origin",
    "reading.meetings:Meetings.heard_of", ", *each.met", ",")
add("3 each origin judges a shared link alone", "a_slow_link_that_many_origins_share_loses_nothing",
    BACKLOGS + "_measure", "peer.standing.is_fetching", "False")
add("a start waits for no witness", "a_command_is_new_though_its_witnesses_answer_after_it_has_come",
    RECEIPTS + "_has_waited", "", "return True")
add("a command needs no receipt", "a_command_waits_until_a_quorum_has_its_receipt",
    RECEIPTS + "is_saved", "context.is_saved_by(epoch, savers)", "True")
add("receipts are not handed back", "a_command_that_a_lost_run_has_had_is_not_new",
    RECEIPTS + "_take_in", "", "return False")
add("any quorum of witnesses will do", "a_command_is_not_new_while_all_that_have_its_receipt_are_unheard",
    RECEIPTS + "_is_witnessed", "epoch.is_strong(", "epoch.is_quorum(")
add("a restarted witness is sure", "witnesses_on_images_do_not_make_a_command_new",
    KEEPING + "_load", "each in self._sure", "True")
add("no witness is sure", "a_command_that_was_sent_during_a_restart_is_new_beside_faults",
    KEEPING + "_load", "each in self._sure", "False")
add("a peer without a receipt is a witness", "a_command_that_an_earlier_release_has_handed_over_is_not_new",
    RECEIPTS + "_is_witnessed", "kept.is_whole", "True")
add("a first receipt leaves out the past", "a_command_that_an_earlier_release_has_handed_over_is_not_new",
    RECEIPTS + "_become_whole", "self._raise(row.lane, row.place(count))", "pass")
add("any receipt is believed", "a_liar_cannot_raise_a_receipt",
    RECEIPTS + "_last_epoch_of", "hmac.compare_digest(receipt.tag, _tag(secret, receipt))", "True")
add("a pair's witness forgets what it has sent", "half_of_a_pair_hands_a_command_over_alone_and_once",
    KEEPING + "on_disconnect", "", "return")
add("a receipt shows no lost run", "a_position_that_was_restored_with_its_folder_repeats_no_command",
    RECEIPTS + "on_kept", "self._on_lost_run()", "pass")
add("a restored position is trusted", "a_position_that_was_restored_with_its_folder_repeats_no_command",
    "reading.readers:Readers.doubt_positions", "", "return")
add("4 it votes before a quorum has saved that", "a_vote_waits_until_a_quorum_has_saved_it",
    VOTING + "is_saved", "", "return True")
add("4 no vote is saved", "an_image_does_not_help_a_liar_to_split_a_large_group",
    VOTING + "is_saved", "", "return True", VOTING + "on_intent", "", "return")
add("4 a saved vote may have a rival", "two_copies_do_not_help_a_liar_to_split_a_large_group",
    VOTING + "on_noted", ", *noted.rivals", "")
add("4 a peer intends any number of batches", "a_liar_fills_one_instance_with_intents",
    "votes.instance:Instance.batches_of", "voter == rank", "False")
add("1 a crash loop uses up the streams", "a_crash_loop_leaves_streams_for_alarms",
    LISTING + "pause_for_own", "", "return 0")
add("2 a forgotten stream is waited for", "a_start_whose_stream_is_paced_gets_its_turn",
    LISTING + "_pace", "origin in waiting.listers and waiting.order >", "waiting.order >=")
add("2 hearsay crowds out the running stream", "a_start_whose_stream_is_paced_gets_its_turn",
    LISTING + "on_listed", "each is not waiting", "True")
add("1 a blank folder ends a stream at once", "a_feigned_blank_folder_has_no_broadcast_refused",
    OPENING + "_has_ended", "is_overtaken and ", "False and ")
add("1 a lost folder's word still counts",
    "what_a_lost_folder_has_said_counts_no_more_once_its_successor_is_up",
    LISTING + "is_superseded", "", "return False")
add("1 any answers stand in for an absent peer",
    "an_emptied_member_catches_up_with_what_was_passed_before_its_stream_was_listed",
    "starting.witnesses:Witnesses.awaited", "self._informed - unsure", "self.heard.keys() - unsure")
add("1 a blank folder awaits every peer", "an_emptied_member_recovers_beside_a_dead_peer_under_crash_faults",
    "starting.witnesses:Witnesses.ask_again", "", "return []")
add("a receipt keeps a removed name", "an_old_receipt_that_names_a_removed_origin_is_no_sign_of_a_restore",
    RECEIPTS + "_take_in", "context.has_stayed(name, epoch)", "True")
add("6 uniform counts those that have drained",
    "a_straggler_delivers_nothing_uniform_that_only_it_would_owe",
    VOUCHING + "_deliver", "peer not in moved", "True")
add("a pair's count is a receipt", "half_of_a_pair_whose_count_has_outrun_its_receipt_repeats_no_command",
    KEEPING + "on_disconnect", "commands.items()", "()")
add("a name has one receipt", "a_replaced_device_does_not_overwrite_its_successors_receipt",
    KEEPING + "_load", "each.key", "each.name.encode()",
    KEEPING + "_save", "peer.key", "peer.name.encode()")
add("a receipt outlives a downgrade", "a_receipt_says_nothing_of_a_release_that_was_put_back",
    KEEPING + "on_first_standing", "elif kept.is_whole", "elif False")
add("a copy is a witness", "copies_that_have_recovered_beside_an_absent_member_are_not_its_witnesses",
    KEEPING + "__init__", "", "is_copy = False")
add("9 a bare claim hides a loss", "a_survivor_that_serves_nothing_hides_no_loss",
    SALVAGING + "_is_arriving", "self._pulling.skipping.is_salvaging", "True")
add("9 nothing waits across force", "a_catch_up_long_after_a_forced_closing_keeps_the_order",
    SALVAGING + "awaits", "", "return False")
add("9 a bare claim holds up later batches", "a_survivor_that_serves_nothing_hides_no_loss",
    SALVAGING + "awaits", "self._moved[lane][1] + pause", "context.now + 1")
add("9 later batches overtake what is arriving", "a_member_that_has_pledged_waits_for_its_slow_peers",
    SALVAGING + "_pause", "self._is_arriving(row)", "False")
add("9 later batches overtake what is pledged", "a_member_that_has_pledged_waits_for_its_slow_peers",
    SALVAGING + "_pause", "self._time_to_pledge(row)", "0")
add("9 later batches overtake what an honest set serves",
    "a_slow_catch_up_after_a_forced_closing_keeps_the_order",
    PULLING + "is_assured", "", "return False")
add("9 slow peers get no time to pledge", "what_slow_peers_have_yet_to_pledge_is_not_missed",
    SALVAGING + "_is_lost", "self._time_to_pledge(row)", "0")
add("9 a pledge hides a loss", "a_body_that_one_member_is_shown_hides_no_loss",
    SALVAGING + "_time_to_pledge", "min(sum(sizes) / SLOWEST_PEER, _LONGEST_PAUSE)", "1e9")
add("9 what is arriving is reported as missed", "what_slow_peers_have_yet_to_pledge_is_not_missed",
    SKIPPING + "_note_salvage", "", "return")
add("9 a bare claim hides a trimmed history", "a_survivor_that_serves_nothing_hides_no_trimmed_history",
    SKIPPING + "_is_handed_on", "self._has_time(row, peer)", "True")
add("9 a removed survivor owes nothing", "a_lone_holder_that_is_removed_hands_on_first",
    CHANGING + "_debt", "context.me in context.survivors", "False")
add("9 pledges are not saved", "pledges_outlast_a_restart",
    SALVAGING + "pledge", "pack(pledges) if pledges else None", "None")
add("9 a removed member drains before its stream is ranked",
    "the_last_alarm_of_a_removed_member_is_confirmed_if_every_member_has_it",
    CHANGING + "drain", "self._confirming.pending",
    "any(row.stream.ranked for row in self._confirming.pending)")
add("1 a feigned blank folder ends a ranked stream",
    "two_liars_do_not_make_a_running_origin_wait_for_an_attestation",
    OPENING + "_has_ended", "can_rank_anew or", "True or")
add("8 a peer has its time anew for each slot", "a_liar_that_offers_one_slot_at_a_time_holds_up_no_alarm",
    SKIPPING + "_has_time", "", "debt = 0")
add("8 offers earn no time", "a_slow_peer_that_offers_all_it_is_asked_for_is_not_given_up",
    SKIPPING + "on_offered", "", "slots = 0")
add("a silent source gets a slow link's time", "a_silent_source_is_left_however_slow_the_others_have_been",
    PULLING + "_due", "", "return gap.due")
add("a slow source gets its full turn", "a_slow_source_gets_no_turn_beside_quick_ones",
    PULLING + "on_pulled", "context.entered.has_liars", "False")
add("3 new starts let an origin run ahead", "new_starts_do_not_let_an_origin_outrun_its_confirmations",
    BACKLOGS + "_expects_holders", "", "return False")
add("8 reports of missed ranges stay for good", "reports_of_missed_ranges_are_pruned_with_the_history",
    "reading.log:Log.drop_missed", "", "return")
add("a standing has every claim weighed again", "a_liars_false_counts_cost_no_later_tick",
    "rules:Rules.advance", "context.is_recounted else", "is_reviewed else")
add("a closed epoch needs all its witnesses",
    "a_command_is_new_though_its_epoch_has_closed_without_one_member",
    RECEIPTS + "_is_witnessed_still", "if not any(", "return False\n    if not any(")
add("a closed epoch needs no witnesses",
    "a_closed_epochs_command_is_not_new_while_those_with_its_receipt_may_all_have_failed",
    "epochs:Epoch.may_fail_before", "", "return False")
add("a whole receipt hides what it knows nothing of",
    "a_closed_epochs_command_is_not_new_while_those_with_its_receipt_may_all_have_failed",
    RECEIPTS + "_become_whole", "min(self._since, context.folder.closed)", "context.folder.closed")
add("8 the shares may fill the disk", "a_disk_that_cannot_hold_the_shares_is_never_filled",
    "history:History.fits", "", "return True")
add("8 files may take the alarms' room", "a_disk_that_cannot_hold_the_shares_is_never_filled",
    "history:History.fits", "self.brims[urgent]", "self.brims[False]")
add("8 an origin deletes what a slow peer lacks",
    "a_slow_member_that_returns_at_the_historys_end_misses_no_more",
    BACKLOGS + "lacked_from", "", "return MAX_COUNT")
add("8 a start deletes before its peers have answered",
    "a_slow_member_at_the_historys_end_misses_no_more_through_many_restarts",
    BACKLOGS + "lacked_from", "self.is_starting or ", "")
add("3 an origin signs though it cannot delete",
    "a_slow_member_at_the_historys_end_misses_no_more_through_many_restarts",
    SIGNING + "_may_sign", "row.lane.is_pinned", "False")
add("a batch names any number of processes", "a_batch_that_names_processes_without_end_convicts_its_origin",
    "batches:check_body", "> _MOST_NAMED", "< 0")
add("9 a removed survivor owes what it has deleted", "a_removed_survivor_owes_no_stream_that_it_has_deleted",
    CHANGING + "_debt", "row.at.low < row.at.count", "True")
add("3 a coming epoch vacates seats", "an_image_from_before_a_write_off_waits_for_the_new_epoch",
    CONTEXT + "_vacated", "", "return epoch.vacant")
add("1 its own old stream is a restore", "a_liar_that_shows_a_members_own_old_stream_replays_nothing",
    "starting.opening:Opening.on_shown", "stream.epoch >= folder.closed or", "True or")
add("an overfull link is still served", "one_frame_of_requests_queues_a_bounded_answer",
    "rules:Rules.dispatch", "link.is_overfull", "False")
add("4 a member that abstains waits for heartbeats", "a_blank_member_gets_alarms_at_once_though_it_abstains",
    "votes.voting:Voting.advance", "self.context.ask(row, slots.asked)", "pass")
add("9 only the present epoch's liars call for claims", "a_lone_holder_that_is_removed_hands_on_first",
    SALVAGING + "advance", "context.may_doubt_survivors", "context.entered.has_liars")
add("3 origins wait for a full disk", "a_member_whose_disk_is_full_holds_up_no_origin",
    BACKLOGS + "_measure", "peer.standing.is_full", "False")
add("3 each start adds to a lag", "a_slow_member_outlives_an_origin_that_has_restarted_often",
    BACKLOGS + "_follow", "row.urgent or follower.is_known", "True")
# fmt: on
