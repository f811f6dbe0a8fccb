"""The main clauses, in the order of the rules."""

from testbed.streams.mutants.table import (
    BACKLOGS,
    CHANGING,
    CONFIRMING,
    CONTEXT,
    FORGETTING,
    LISTING,
    OPENING,
    PULLING,
    SIGNING,
    SKIPPING,
    VOTING,
    VOUCHING,
    add,
)

# fmt: off
add("1 a stream has no random id", "an_old_image_meets_the_members_that_never_heard_of_it",
    OPENING + "_open", "context.world.random_bytes(NONCE_BYTES)", "bytes(16)",
    OPENING + "_open", "blanks, met)", "blanks, ())")
add("1 ranks ignore other folders", "a_copy_is_outranked_and_confirms_nothing",
    OPENING + "on_shown", "not (stream.mine or was_mine)", "False")
add("1 it stays below a higher stream", "a_copy_is_outranked_and_confirms_nothing",
    OPENING + "_has_ended", "if stream.order < folder.rival:", "if False:",
    OPENING + "_has_ended", "return stream.order < folder.rival", "return False")
add("1 two copies race", "twins_use_up_the_streams",
    OPENING + "review", "self.is_wanted or has_waiting", "True")
add("1 no stream follows another", "a_folder_follows_its_own_broadcast_and_not_only_its_copys",
    SIGNING + "_afters", "", "return []")
add("1 it does not wait for its own tail", "a_copy_drains_while_a_broadcast_is_unfinished",
    SIGNING + "awaited", "", "return []")
add("1 no new stream for a blank folder", "an_emptied_member_votes_in_new_streams_beside_a_silent_liar",
    OPENING + "_has_ended", "self._reopenings[peer] < MOST_REOPENINGS", "False")
add("1 any number of streams for blank folders", "a_liar_shows_new_blank_folders_for_ever",
    OPENING + "_has_ended", "self._reopenings[peer] < MOST_REOPENINGS", "True")

add("2 streams are not checked for signatures", "a_liar_signs_for_a_correct_origin",
    CONTEXT + "take_stream", "not self.world.verify(", "False and (")
add("2 a stream may be of any epoch", "a_stream_of_an_epoch_without_its_key",
    CONTEXT + "take_stream", " or signed.key not in self.epochs[signed.epoch].certificate.index", "",
    CONTEXT + "add_stream", "certificate.members[certificate.index[signed.key]]",
    "self.chain.last_with(signed.key).entry(signed.key)")
add("2 only the origin's word is taken", "a_lost_folder_reverses_commands",
    LISTING + "consider", "", "return")
add("2 the origin's word is not paced", "liars_pass_the_limit_on_streams",
    LISTING + "_pace", "allowance < price", "False")
add("2 a listing is repeated for the dead",
    "a_stream_that_only_the_dead_could_vouch_for_is_not_shown_for_ever",
    LISTING + "_claimants", "context.in_reach(dict.fromkeys(listers, 1))", "listers")
add("4 early votes are not asked for on entering", "votes_that_came_before_their_epoch_are_asked_for_again",
    VOTING + "review", "if slots.dropped", "if False")
add("2 empty streams outlive a closing", "liars_pass_the_limit_on_streams",
    LISTING + "on_closing", "", "return")
add("2 closed epochs are trusted", "a_closed_epoch_forges_at_a_new_member",
    CHANGING + "trust", "context.open_epochs() if epoch.number >= first", "context.epochs.values()")
add("2 an epoch is trusted before a quorum shows it as open", "a_retired_key_and_an_old_image_are_no_quorum",
    CHANGING + "trust", " if epoch.number >= first", "")
add("2 the files' closing is ignored", "a_retired_key_forges_at_a_quorum_of_new_folders",
    "rules:Rules.give", "in drained", "in ()")

add("3 it signs before a quorum lists", "a_lone_start_is_lost_with_its_folder",
    OPENING + "review", "home.is_quorum(home.mask(context.answered()))", "True",
    SIGNING + "_may_sign", "not self._opening.is_listed or ", "")
add("3 the backlog outgrows the share", "a_burst_of_files_with_no_fault",
    SIGNING + "_take", "", "room = 1 << 40",
    SIGNING + "has_room", "", "return True")
add("3 a pair does not wait for its partner", "a_burst_of_files_in_a_pair",
    BACKLOGS + "_survey", "epoch.has_liars and (not epoch.has_brief_quorums)", "True")
add("3 only a pair waits for a slower member", "a_burst_of_files_beside_one_slower_member",
    BACKLOGS + "_survey", "epoch.has_liars and ", "")
add("3 a pair waits for ever", "a_stalled_partner_does_not_stop_its_pair",
    BACKLOGS + "_measure", "context.timing.overdue", "1e9")

add("4 batches are not checked for signatures", "a_liar_signs_for_a_correct_origin",
    CONTEXT + "check_header", "", "return")
add("4 it votes before it has caught up", "an_old_image_hears_only_a_liar",
    VOTING + "may_begin", "instance.slot < slots.open_from", "False")
add("4 it votes where an honest set shows the slot as stable",
    "an_old_image_is_handed_its_vote_or_kept_out_of_the_slot",
    VOTING + "recount", "epoch.reach(HONEST, stable, row.at.stable)", "0")
add("4 an instance ends before a quorum knows it to be stable",
    "an_old_image_is_handed_its_vote_or_kept_out_of_the_slot",
    VOTING + "recount", "min(epoch.reach(QUORUM, stable, 0), row.at.stable)", "row.at.stable")
add("4 votes are not saved", "a_restart_keeps_its_vote",
    VOTING + "save", "", "self._unsaved.clear()")
add("4 it votes without holding", "a_vote_is_no_receipt_for_a_body_that_has_not_come",
    VOTING + "may_begin", "instance.slot < row.at.held", "True")
add("4 it votes in an ended epoch without liars", "a_closed_epoch_forges_at_a_new_member",
    VOTING + "_has_ended", "context.entered.number", "context.folder.closed",
    VOUCHING + "_hold", "row.stream.epoch == context.entered.number and ", "")
add("4 it stops voting in an open epoch among liars", "a_change_overtakes_an_accepted_broadcast",
    VOTING + "_has_ended", "context.folder.closed", "context.entered.number")
add("4 votes are not handed back", "one_liar_and_two_disks_lost_in_turn",
    VOTING + "on_recalled", "", "return")
add("4 any vote that is handed back is believed", "a_liar_hands_back_a_vote_that_was_never_cast",
    "votes.ballots:Ballots.voter", "", "return self._context.me.key")
add("4 blank folders vote", "one_liar_and_one_empty_folder",
    VOTING + "_abstains", "blank not in stream.signed.blanks", "False")
add("4 a new key votes in its name's old epochs", "a_new_key_on_an_empty_folder_does_not_vote_twice",
    VOTING + "_takes_part", "stream.epoch >= context.folder.votes_since", "True",
    VOTING + "_abstains", "blank not in stream.signed.blanks", "False")
add("4 a new key has no seat", "a_renewal_of_keys_silences_an_origin",
    VOTING + "_takes_part", "context.me in epoch.bits", "context.me.key in epoch.certificate.index")
add("4 a peer votes for any number of batches", "a_liar_fills_one_instance",
    VOTING + "_admit", "instance.batches_of(rank) >= slots.most_batches", "False")
add("4 a key has any number of instances", "a_liar_opens_every_slot_of_many_streams",
    VOTING + "is_crowded", "", "return False")
add("4 early votes are lost", "votes_outrun_a_small_window",
    "votes.voting:_note", "", "return")
add("4 votes are not repeated", "a_change_overtakes_an_accepted_broadcast",
    "votes.ballots:owe", "", "return")

add("5 offers count for nothing", "a_liar_that_serves_slowly_delays_nobody_for_long",
    PULLING + "offered", "", "return None")
add("5 any one offer is followed", "an_old_image_hears_only_a_liar",
    PULLING + "offered", "self._context.is_honest(", "(")
add("5 a stream does not wait for its predecessor",
    "a_folder_follows_its_own_broadcast_and_not_only_its_copys",
    VOUCHING + "_follows", "", "return True")
add("5 a predecessor outlives a forced closing", "what_force_has_lost_is_reported_as_missed",
    VOUCHING + "_follows", "not is_forced or", "True or")
add("5 lower streams do not go first", "a_stream_that_has_begun_waits_for_a_lower_one",
    CONTEXT + "sure_count", "", "return 0")
add("5 a held and stable batch is not vouched for", "the_only_holders_die",
    VOUCHING + "_next", "slot < at.stable or ", "")
add("5 a held batch of an ended epoch is not vouched for", "a_change_overtakes_an_accepted_broadcast",
    VOUCHING + "_next", " or context.has_ended(row)", "")
add("5 a removed member takes in later epochs", "only_a_removed_member_hears_a_new_one",
    CONTEXT + "takes_in", "", "return True")

add("6 it delivers alone in an earlier epoch", "a_liar_seconds_a_lone_count_of_a_closed_epoch",
    VOUCHING + "_deliver", "now.reach(size, context.backed(row), at.done)", "at.count")
add("6 bare counts do in an earlier epoch", "confirmed_is_lost_over_two_changes",
    CONTEXT + "backed", "", "return self.counts(row)")
add("6 uniform delivers alone", "a_uniform_broadcast_dies_with_its_deliverer",
    VOUCHING + "_deliver", "epoch.uniform or epoch.has_liars", "False")

add("7 a quorum ranks a stream", "an_old_image_meets_the_members_that_never_heard_of_it",
    CONTEXT + "lacks_strong_set", "each.is_strong(", "each.is_quorum(")
add("7 only the newest epoch ranks", "an_old_image_returns_to_the_old_group",
    CONTEXT + "lacks_strong_set", "epoch.number <= self", "epoch.number == self")
add("7 it waits for gone keys", "written_off_members_are_not_waited_for",
    CONTEXT + "lacks_strong_set", " | self._vacated(each)", "")
add("7 any quorum holds", "half_of_a_pair_delivers_and_does_not_confirm",
    CONFIRMING + "advance", "now.is_lasting(", "now.is_quorum(")
add("7 peers in other epochs count", "a_straggler_is_not_confirmed",
    CONFIRMING + "abreast", "peer.standing.entered == context.entered.number", "True")
add("7 other folders are ignored", "a_copy_is_outranked_and_confirms_nothing",
    CONFIRMING + "_failure", "row.stream.order < folder.rival", "False",
    CONFIRMING + "rank", "stream.order < context.folder.rival", "False")
add("7 a batch outlives its closing", "a_forced_closing_cuts_off_a_broadcast",
    CONFIRMING + "_failure", "row.stream.epoch < folder.forgotten or ", "")
add("7 a skip is a receipt", "a_member_that_was_away_misses_only_what_is_old",
    CONFIRMING + "holders", "marks.get(peer, NOWHERE) <= place", "True",
    CONFIRMING + "_failure", "row.place(row.at.judged) < row.lane.mark", "False")
add("7 it waits below its mark", "a_member_that_was_away_misses_only_what_is_old",
    CONFIRMING + "_failure", "row.place(row.at.judged) < row.lane.mark", "False")
add("7 a new epoch confirms alone",
    "a_new_epoch_does_not_confirm_what_a_second_copy_has_outranked_in_the_old",
    CONFIRMING + "unheard", "", "return []")
add("7 a closing confirms", "a_closing_in_the_files_does_not_confirm_what_a_second_copy_has_outranked",
    CONFIRMING + "unheard", "row.stream.epoch < closed", "False")
add("7 every epoch must show a closing",
    "a_batch_of_a_closed_epoch_does_not_wait_for_a_strong_set_of_later_ones",
    CONFIRMING + "unheard", "context.epochs[closed]", "context.entered")
add("7 attest does not reach back", "attest_confirms_without_the_members_of_an_earlier_epoch",
    CONFIRMING + "unheard", "self.is_attested", "False")
add("7 attest outlasts its epoch", "attest_ends_with_the_change_that_removes_its_member",
    "rules:Rules._review", "opening.is_attested", "opening._attested_in > 0")
add("7 attest does nothing", "a_restart_beside_two_dead",
    OPENING + "attest", "", "return")

add("8 it never deletes", "a_member_that_was_away_misses_only_what_is_old",
    FORGETTING + "_prune", "", "return False")
add("8 it deletes by its own mark", "a_mark_that_only_one_member_reaches_deletes_nothing",
    FORGETTING + "_prune", "self.old_slots(row, ",
    "(lambda row, count: min(count, row.lane.mark.slot * (row.lane.mark.order >= order)))(row, ")
add("8 marks come before a share", "a_member_that_was_away_misses_only_what_is_old",
    FORGETTING + "_horizon", "self._context.share", "self._context.share // 2")
add("8 each run must send a step before its mark moves", "an_origin_sends_a_little_in_each_of_many_runs",
    FORGETTING + "__init__", "", "for lane, _ in context.lanes.values(): lane.until_marking = 1 << 17")
add("8 marks are not echoed", "a_member_skips_during_a_change",
    FORGETTING + "echo", "", "return")
add("8 any one mark is echoed", "liars_cannot_make_a_member_skip",
    FORGETTING + "echo", "epoch.reach(HONEST,", "epoch.reach(lambda *_: True,")
add("8 it skips on an honest set's marks", "a_mark_that_only_one_member_reaches_deletes_nothing",
    FORGETTING + "old_slots", "reach(QUORUM,", "reach(HONEST,")
add("8 it skips what it could fetch", "a_roomy_history_serves_more_than_its_share",
    SKIPPING + "target", "", "return self._forgetting.old_slots(row, row.ahead)")
add("8 it gives up on peers that cannot lie",
    "a_member_waits_for_peers_that_have_an_old_batch_and_cannot_lie",
    SKIPPING + "target", "context.is_honest(since, pending)", "False")
add("8 it skips before a dead connection times out", "liars_deny_what_a_late_peer_has",
    SKIPPING + "_has_time", "self._patience", "self._patience / 4")
add("8 it never skips", "a_member_that_was_away_misses_only_what_is_old",
    PULLING + "_skip_to", "", "return 0")

add("8 it waits for ever for a liar's claim", "a_liar_claims_what_the_others_have_deleted",
    SKIPPING + "_has_time", "", "return True")
add("8 an absent peer is waited for in each stream",
    "an_absent_peer_is_waited_for_once_and_not_in_each_stream",
    SKIPPING + "_has_time", "row.lane", "row")
add("8 absent peers get no time", "liars_deny_what_a_late_peer_has",
    SKIPPING + "target", "peer.is_seated and ", "False and ")
add("8 slow peers are given up among liars", "a_member_waits_for_an_honest_set_however_slow",
    SKIPPING + "target", "context.is_honest(since, pending)", "False")
add("8 a lane grows while liars withhold their marks", "a_liar_withholds_its_marks_beside_an_absent_member",
    FORGETTING + "_admits", "", "return True")
add("8 it deletes more than it must", "a_full_history_deletes_only_what_it_must",
    FORGETTING + "_prune", "history.kept <= goal", "False")
add("8 a reader may fill the disk", "a_slow_reader_does_not_fill_a_small_disk",
    FORGETTING + "_is_overfull", "self._disk[1]", "self._disk[1] * _OVERFULL")
add("5 offers wait for bodies", "offers_pass_the_bodies_on_a_slow_link",
    "bodies.serving:Serving.fill", "while offers and",
    "while offers and not self._owed[link][False].sending and")
add("5 any bytes earn a source time", "a_liar_repeats_one_body_to_stay_the_source",
    PULLING + "_allow_for", "", "gap.credited = header.slot, 0")
add("3 a peer that has fallen behind is left behind", "a_slow_member_is_waited_for_after_it_has_been_away",
    BACKLOGS + "_follow", "if not was_in_step:", "if follower.excused or not was_in_step:")
add("3 a reset ends the wait", "a_slow_member_is_waited_for_through_resets",
    BACKLOGS + "_follow", "context.timing.stall", "0")
add("3 a new stream ends the wait", "a_slow_member_is_waited_for_through_new_streams",
    BACKLOGS + "_measure", "(*self._earlier, row)", "(row,)")
add("3 the wait ignores a small disk", "a_slow_member_is_waited_for_where_the_disk_limits_the_history",
    BACKLOGS + "_survey", "self._history.room", "context.limits.history_bytes")
add("2 a listing is repeated only for a quorum", "liars_bury_a_listing_and_take_their_own_back",
    LISTING + "expect", "self.flooded.add(link)", "pass")
add("2 long streams cost the same", "a_liars_long_streams_cost_more",
    LISTING + "_pace", "max(length, 1)", "1")
add("4 a liar keeps instances open", "a_liar_calls_nothing_stable_beside_an_absent_member",
    VOTING + "_room", "min(row.base, slots.settled)", "row.base")
add("4 a header's claim holds up votes", "a_liars_bare_headers_hold_up_no_vote",
    VOTING + "may_begin", "self.pacing.admits(row)",
    "self.pacing.may_vouch(row) and not self.pacing.charge(row, [*instance.candidates.values()][0].header)")
add("every tick weighs a liar's false counts", "a_liars_false_counts_cost_no_later_tick",
    "starting.witnesses:Witnesses.advance", "", "changed = None")
add("a status waits for later votes", "a_member_starts_amid_more_votes_than_its_link_carries",
    "statuses:Statuses.fill_complete", "link.first_votes & owed", "owed")
add("bad lines convict whoever passes them on", "padded_lines_convict_only_their_origin",
    "history:Cache.add", "context.convict(context.peers[row.stream.origin.key], bad)", "raise")
add("a padded line of a history is refused", "a_history_keeps_the_padded_lines_of_an_earlier_release",
    "history:Cache.add", "not is_offered", "True")
add("9 it owes less than it calls stable", "liars_leave_one_member_with_a_stable_slot_of_a_closed_epoch",
    CHANGING + "_claim", "", "return row.at.held")

add("9 a lone survivor is not believed", "a_lone_holder_hands_on_after_a_forced_closing",
    "salvaging:Salvaging._take_claims", "", "return")
add("9 a survivor's word is enough to vouch", "a_lying_survivor_splits_nobody",
    PULLING + "offered", "now.is_quorum(", "(")
add("9 a survivor may add to a closed epoch", "a_lying_survivor_adds_nothing_later",
    "salvaging:Salvaging.advance", "(context.forced, peer.name)", "(context.now, peer.name)",
    "salvaging:Salvaging._note", "(forced, name)", "(self._context.now, name)")
add("9 a survivor's claims are taken from half a status", "a_survivors_counts_cross_the_closing",
    "rules:Rules.review_epochs", "not was_forced", "False")
add("9 a trimmed history is not handed on", "a_lone_holder_hands_on_a_trimmed_history",
    SKIPPING + "_salvage_from", "", "return 0")
add("9 what force has lost is not reported", "what_force_has_lost_is_reported_as_missed",
    "salvaging:Salvaging.expect", "", "return")
add("9 a survivor's word proves a stream's length", "a_lying_survivor_makes_nobody_skip",
    SKIPPING + "_salvage_from", "low <= self.proven.get(row, 0)", "True")
add("9 nobody is asked for that proof", "a_lone_holder_hands_on_a_trimmed_history",
    PULLING + "_ask_for_proof", "", "return")
add("9 false predecessors are kept", "false_predecessors_cost_bounded_memory",
    "salvaging:Salvaging.expect", "self._given_up_at.pop((lane, order), None)", "pass")
add("3 each lane must move by itself", "a_slow_member_is_waited_for_while_urgent_files_fill_its_link",
    BACKLOGS + "_measure", "peer.standing.is_fetching", "False")
add("8 a full disk waits for no reader", "a_full_disk_keeps_what_it_has_fetched_for_a_prompt_reader",
    FORGETTING + "_last_read", "readers.slowest_prompt()", "readers.log.last")
add("5 an answer may be of any length", "a_liar_that_serves_slowly_is_not_the_source_for_long",
    PULLING + "_allow_for", "gap.served > _LONGEST_ANSWER", "False")

add("9 it enters before a quorum has the certificate",
    "the_old_epoch_runs_until_a_quorum_of_the_new_is_ready",
    CHANGING + "enter", "self._bundles.is_agreed(each)", "each.bundle")
add("9 epochs close at once", "a_change_overtakes_an_accepted_broadcast",
    CHANGING + "close", "closed_before(context.chain, self.signed, folder.closed)",
    "context.chain.latest.number")
add("9 it drains to any quorum", "a_pair_replaces_its_only_holder",
    CHANGING + "drain", "now.reach(LASTING, context.backed", "now.reach(QUORUM, context.backed")
add("9 it owes only what it has delivered", "a_change_overtakes_an_accepted_broadcast",
    CHANGING + "_debt", "", "count = min(count, row.at.done)")
add("9 it owes all of a closed epoch", "a_forced_closing_cuts_off_a_broadcast",
    CHANGING + "_debt", "", "return count")
add("9 it owes no marks", "a_member_drains_only_once_its_marks_have_spread",
    CHANGING + "drain", "self._owed_marks.items()", "()")
add("9 a predecessor outlives a closing without it", "another_folder_drains_in_its_name",
    CHANGING + "close", "folder.drained < closed", "False")
add("9 it exits before others know", "a_removed_member_stays_until_its_signature_has_arrived",
    CHANGING + "seat", "is_known or", "True or")

add("1 a folder stays known after a closing", "a_closing_does_not_let_an_emptied_member_vote_twice",
    VOTING + "may_begin", "folder.known[0] < row.stream.epoch", "not folder.known[0]")
add("1 a new key has no past", "a_new_key_of_an_old_name_has_no_first_start",
    "starting.opening:open_folder", "joined[key] == min(joined.values())", "True")
add("1 a peer's first answer is not caught up with",
    "a_witness_that_answers_last_does_not_let_an_emptied_member_vote_again",
    "starting.witnesses:Witnesses._lacks", "", "return False")
add("2 streams keep their price", "a_liars_streams_stop_adding_up",
    LISTING + "_pace", "2 **", "1 **")
add("3 only a first batch follows", "an_alarm_follows_what_its_emptied_origin_has_since_delivered",
    SIGNING + "_afters", "not row.lane.has_late", "True")
add("3 a thief goes unnoticed", "a_thief_that_splits_a_slot_does_not_silence_the_next_key",
    "history:History.notice_theft", "", "return")
add("4 votes are taken back late", "a_vote_that_is_handed_back_late_does_not_silence_a_member_that_is_up",
    "votes.ballots:Ballots.voter", "pack(context.folder.settled) <= ", "")
add("4 an earlier key's lost votes are ignored", "a_new_key_on_an_old_image_does_not_vote_twice",
    "rules:Rules._on_recalled", "voter and ", "False and ")
add("5 a wait needs a trusted epoch", "a_peer_that_reconnects_does_not_lift_the_wait_for_a_lower_stream",
    CONTEXT + "sure_count", "self.open_epochs()", "self.trusted")
add("7 it confirms what it has not vouched for", "a_thiefs_batch_does_not_confirm_the_one_that_it_replaces",
    CONFIRMING + "advance", "at.judged < at.count", "True")
add("every stream is newer than every start", "an_unnoticed_restore_does_not_repeat_a_command",
    "reading.meetings:Meetings.signed_since", "", "return 1 << 30")
add("a liar says what is new", "a_liar_cannot_call_its_history_new",
    "reading.meetings:Meetings._known_slots", "", "return 0")
add("one source is asked for an alarm", "a_liar_that_votes_without_an_alarms_body_does_not_delay_it",
    VOTING + "is_small", "", "return False")
add("a stream names no process", "an_alarm_from_a_restart_beside_a_dead_member_is_new",
    "reading.meetings:Meetings.on_answered", "", "return")
add("an origin's word waits for the next answer", "an_origins_word_outlives_the_change_that_it_came_in",
    "rules:Rules._review", "self.meetings.review()", "pass",
    "reading.meetings:Meetings.on_answered", "", "self.review()")
add("1 a new connection undoes an answer",
    "an_emptied_member_does_not_wait_again_for_a_peer_that_it_has_caught_up_with",
    "starting.witnesses:Witnesses.awaited", "in self._shown", "in self.heard")
add("4 a blank folder leaves its own slots", "a_copy_finishes_its_own_slot_beside_a_dead_member",
    VOTING + "_abstains", "not stream.mine", "True")
add("5 a held batch of an outranked stream is not vouched for",
    "a_batch_that_is_held_without_a_vote_goes_before_the_next_stream",
    CONTEXT + "has_ended", "is_outranked or ", "")
add("5 a removed member vouches only after it has delivered",
    "a_removed_member_votes_on_though_it_may_not_deliver",
    VOUCHING + "_passed", "", "return lower.at.done")
add("5 a stream ends in an epoch that may be closed", "a_retired_key_and_an_old_image_are_no_quorum",
    CONTEXT + "has_ended", " and self.entered in self.trusted", "")

add("health blames a peer for an absent one",
    "a_batch_that_needs_an_absent_member_does_not_make_its_other_holder_a_fault",
    "starting.witnesses:Witnesses.blamed", "", "return self.ahead")

add("9 it owes what it has on others' word",
    "a_batch_on_the_word_of_a_liar_and_a_dead_origin_does_not_hold_up_a_closing",
    CHANGING + "_debt", "if row.at.loose", "if False")
add("7 a loose count is a receipt", "a_batch_that_nobody_owes_is_not_confirmed",
    CONTEXT + "firm_counts", "type(said) is LooseCounts", "False")
# fmt: on
