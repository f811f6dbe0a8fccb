"""Each clause of the nine rules, taken out of the real machine, with the written case that then fails.

A patch replaces a piece of one method, as `ast.unparse` prints it. With no piece, it puts a statement first.
If a change to the machine has removed the piece, planting fails, and the patch must be written anew.
"""

from typing import NamedTuple


class Mutant(NamedTuple):
    case: str  # empty if no run is known to catch it
    patches: tuple[tuple[str, str, str], ...]  # the method, the piece, and what replaces it


MUTANTS = {}


def _add(name, case, *patches):
    MUTANTS[name] = Mutant(case, tuple(zip(patches[::3], patches[1::3], patches[2::3], strict=True)))


_OPENING, _LISTING, _SIGNING = "starting.opening:Opening.", "listing:Listing.", "signing:Signing."
_VOTING, _VOUCHING, _CONFIRMING = "votes.voting:Voting.", "vouching:Vouching.", "confirming:Confirming."
_FORGETTING, _PULLING, _CHANGING = "forgetting:Forgetting.", "bodies.pulling:Pulling.", "changing:Changing."
_CONTEXT, _SKIPPING, _BACKLOGS = "context:Context.", "bodies.skipping:Skipping.", "backlogs:Backlogs."

# fmt: off
_add("1 a stream has no random id", "an_old_image_meets_the_members_that_never_heard_of_it",
     _OPENING + "_open", "context.world.random_bytes(NONCE_BYTES)", "bytes(16)",
     _OPENING + "_open", "blanks, met)", "blanks, ())")
_add("1 ranks ignore other folders", "a_copy_is_outranked_and_confirms_nothing",
     _OPENING + "on_shown", "not (stream.mine or was_mine)", "False")
_add("1 it stays below a higher stream", "a_copy_is_outranked_and_confirms_nothing",
     _OPENING + "_has_ended", "if stream.order < folder.rival:", "if False:",
     _OPENING + "_has_ended", "return stream.order < folder.rival", "return False")
_add("1 two copies race", "twins_use_up_the_streams",
     _OPENING + "review", "self.is_wanted or has_waiting", "True")
_add("1 no stream follows another", "a_folder_follows_its_own_broadcast_and_not_only_its_copys",
     _SIGNING + "_afters", "", "return []")
_add("1 it does not wait for its own tail", "a_copy_drains_while_a_broadcast_is_unfinished",
     _SIGNING + "awaited", "", "return []")
_add("1 no new stream for a blank folder", "an_emptied_member_votes_in_new_streams_beside_a_silent_liar",
     _OPENING + "_has_ended", "self._reopenings[peer] < MOST_REOPENINGS", "False")
_add("1 any number of streams for blank folders", "a_liar_shows_new_blank_folders_for_ever",
     _OPENING + "_has_ended", "self._reopenings[peer] < MOST_REOPENINGS", "True")

_add("2 streams are not checked for signatures", "a_liar_signs_for_a_correct_origin",
     _CONTEXT + "take_stream", "not self.world.verify(", "False and (")
_add("2 a stream may be of any epoch", "a_stream_of_an_epoch_without_its_key",
     _CONTEXT + "take_stream", " or signed.key not in self.epochs[signed.epoch].certificate.index", "",
     _CONTEXT + "add_stream", "certificate.members[certificate.index[signed.key]]",
     "self.chain.last_with(signed.key).entry(signed.key)")
_add("2 only the origin's word is taken", "a_lost_folder_reverses_commands",
     _LISTING + "consider", "", "return")
_add("2 the origin's word is not paced", "liars_pass_the_limit_on_streams",
     _LISTING + "_pace", "allowance < price", "False")
_add("2 a listing is repeated for the dead",
     "a_stream_that_only_the_dead_could_vouch_for_is_not_shown_for_ever",
     _LISTING + "_claimants", "context.in_reach(dict.fromkeys(listers, 1))", "listers")
_add("4 early votes are not asked for on entering", "votes_that_came_before_their_epoch_are_asked_for_again",
     _VOTING + "review", "if slots.dropped", "if False")
_add("2 empty streams outlive a closing", "liars_pass_the_limit_on_streams",
     _LISTING + "on_closing", "", "return")
_add("2 closed epochs are trusted", "a_closed_epoch_forges_at_a_new_member",
     _CHANGING + "trust", "context.open_epochs() if epoch.number >= first", "context.epochs.values()")
_add("2 an epoch is trusted before a quorum shows it as open", "a_retired_key_and_an_old_image_are_no_quorum",
     _CHANGING + "trust", " if epoch.number >= first", "")
_add("2 the files' closing is ignored", "a_retired_key_forges_at_a_quorum_of_new_folders",
     "rules:Rules.give", "in drained", "in ()")

_add("3 it signs before a quorum lists", "a_lone_start_is_lost_with_its_folder",
     _OPENING + "review", "home.is_quorum(home.mask(context.answered()))", "True",
     _SIGNING + "_may_sign", "not self._opening.is_listed or ", "")
_add("3 the backlog outgrows the share", "a_burst_of_files_with_no_fault",
     _SIGNING + "_take", "", "room = 1 << 40",
     _SIGNING + "has_room", "", "return True")
_add("3 a pair does not wait for its partner", "a_burst_of_files_in_a_pair",
     _BACKLOGS + "advance", "epoch.has_liars and (not epoch.has_brief_quorums)", "True")
_add("3 only a pair waits for a slower member", "a_burst_of_files_beside_one_slower_member",
     _BACKLOGS + "advance", "epoch.has_liars and ", "")
_add("3 a pair waits for ever", "a_stalled_partner_does_not_stop_its_pair",
     _BACKLOGS + "_measure", "context.timing.overdue", "1e9")

_add("4 batches are not checked for signatures", "a_liar_signs_for_a_correct_origin",
     _CONTEXT + "check_header", "", "return")
_add("4 it votes before it has caught up", "an_old_image_hears_only_a_liar",
     _VOTING + "may_begin", "instance.slot < slots.open_from", "False")
_add("4 it votes where an honest set shows the slot as stable",
     "an_old_image_is_handed_its_vote_or_kept_out_of_the_slot",
     _VOTING + "recount", "epoch.reach(HONEST, stable, row.at.stable)", "0")
_add("4 an instance ends before a quorum knows it to be stable",
     "an_old_image_is_handed_its_vote_or_kept_out_of_the_slot",
     _VOTING + "recount", "min(epoch.reach(QUORUM, stable, 0), row.at.stable)", "row.at.stable")
_add("4 votes are not saved", "a_restart_keeps_its_vote",
     _VOTING + "save", "", "self._unsaved.clear()")
_add("4 it votes without holding", "a_vote_is_no_receipt_for_a_body_that_has_not_come",
     _VOTING + "may_begin", "instance.slot < row.at.held", "True")
_add("4 it votes in an ended epoch without liars", "a_closed_epoch_forges_at_a_new_member",
     _VOTING + "_has_ended", "context.entered.number", "context.folder.closed",
     _VOUCHING + "_hold", "row.stream.epoch == context.entered.number and ", "")
_add("4 it stops voting in an open epoch among liars", "a_change_overtakes_an_accepted_broadcast",
     _VOTING + "_has_ended", "context.folder.closed", "context.entered.number")
_add("4 votes are not handed back", "one_liar_and_two_disks_lost_in_turn",
     _VOTING + "on_recalled", "", "return")
_add("4 any vote that is handed back is believed", "a_liar_hands_back_a_vote_that_was_never_cast",
     "votes.ballots:Ballots.voter", "", "return self._context.me.key")
_add("4 blank folders vote", "one_liar_and_one_empty_folder",
     _VOTING + "may_begin", "folder.blank not in row.stream.signed.blanks", "False")
_add("4 a new key votes in its name's old epochs", "a_new_key_on_an_empty_folder_does_not_vote_twice",
     _VOTING + "_takes_part", "stream.epoch >= context.folder.votes_since", "True",
     _VOTING + "may_begin", "folder.blank not in row.stream.signed.blanks", "False")
_add("4 a new key has no seat", "a_renewal_of_keys_silences_an_origin",
     _VOTING + "_takes_part", "context.me in epoch.bits", "context.me.key in epoch.certificate.index")
_add("4 a peer votes for any number of batches", "a_liar_fills_one_instance",
     _VOTING + "_admit", "instance.batches_of(rank) >= slots.most_batches", "False")
_add("4 a key has any number of instances", "a_liar_opens_every_slot_of_many_streams",
     _VOTING + "is_crowded", "", "return False")
_add("4 early votes are lost", "votes_outrun_a_small_window",
     "votes.voting:_note", "", "return")
_add("4 votes are not repeated", "a_change_overtakes_an_accepted_broadcast",
     "votes.ballots:owe", "", "return")

_add("5 offers count for nothing", "a_liar_that_serves_slowly_delays_nobody_for_long",
     _PULLING + "offered", "", "return None")
_add("5 any one offer is followed", "an_old_image_hears_only_a_liar",
     _PULLING + "offered", "self._context.is_honest(", "(")
_add("5 a stream does not wait for its predecessor",
     "a_folder_follows_its_own_broadcast_and_not_only_its_copys",
     _VOUCHING + "_follows", "", "return True")
_add("5 a predecessor outlives a forced closing", "what_force_has_lost_is_reported_as_missed",
     _VOUCHING + "_follows", "self._context.is_forced(", "not (")
_add("5 lower streams do not go first", "a_stream_that_has_begun_waits_for_a_lower_one",
     _CONTEXT + "sure_count", "", "return 0")
_add("5 a held and stable batch is not vouched for", "the_only_holders_die",
     _VOUCHING + "_next", "slot < at.stable or ", "")
_add("5 a held batch of an ended epoch is not vouched for", "a_change_overtakes_an_accepted_broadcast",
     _VOUCHING + "_next", " or context.has_ended(row)", "")
_add("5 a removed member takes in later epochs", "only_a_removed_member_hears_a_new_one",
     _CONTEXT + "takes_in", "", "return True")

_add("6 it delivers alone in an earlier epoch", "a_liar_seconds_a_lone_count_of_a_closed_epoch",
     _VOUCHING + "_deliver", "now.reach(size, context.backed(row), at.done)", "at.count")
_add("6 bare counts do in an earlier epoch", "confirmed_is_lost_over_two_changes",
     _CONTEXT + "backed", "", "return self.counts(row)")
_add("6 uniform delivers alone", "a_uniform_broadcast_dies_with_its_deliverer",
     _VOUCHING + "_deliver", "epoch.uniform or epoch.has_liars", "False")

_add("7 a quorum ranks a stream", "an_old_image_meets_the_members_that_never_heard_of_it",
     _CONTEXT + "lacks_strong_set", "each.is_strong(", "each.is_quorum(")
_add("7 only the newest epoch ranks", "an_old_image_returns_to_the_old_group",
     _CONTEXT + "lacks_strong_set", "epoch.number <= self", "epoch.number == self")
_add("7 it waits for gone keys", "written_off_members_are_not_waited_for",
     _CONTEXT + "lacks_strong_set", " | each.vacant", "")
_add("7 any quorum holds", "half_of_a_pair_delivers_and_does_not_confirm",
     _CONFIRMING + "advance", "now.is_lasting(", "now.is_quorum(")
_add("7 peers in other epochs count", "a_straggler_is_not_confirmed",
     _CONFIRMING + "abreast", "peer.standing.entered == context.entered.number", "True")
_add("7 other folders are ignored", "a_copy_is_outranked_and_confirms_nothing",
     _CONFIRMING + "_failure", "row.stream.order < folder.rival", "False",
     _CONFIRMING + "rank", "stream.order < context.folder.rival", "False")
_add("7 a batch outlives its closing", "a_forced_closing_cuts_off_a_broadcast",
     _CONFIRMING + "_failure", "row.stream.epoch < folder.forgotten or ", "")
_add("7 a skip is a receipt", "a_member_that_was_away_misses_only_what_is_old",
     _CONFIRMING + "holders", "marks.get(peer, NOWHERE) <= place", "True",
     _CONFIRMING + "_failure", "row.place(row.at.judged) < row.lane.mark", "False")
_add("7 it waits below its mark", "a_member_that_was_away_misses_only_what_is_old",
     _CONFIRMING + "_failure", "row.place(row.at.judged) < row.lane.mark", "False")
_add("7 a new epoch confirms alone",
     "a_new_epoch_does_not_confirm_what_a_second_copy_has_outranked_in_the_old",
     _CONFIRMING + "unheard", "", "return []")
_add("7 a closing confirms", "a_closing_in_the_files_does_not_confirm_what_a_second_copy_has_outranked",
     _CONFIRMING + "unheard", "row.stream.epoch < closed", "False")
_add("7 every epoch must show a closing",
     "a_batch_of_a_closed_epoch_does_not_wait_for_a_strong_set_of_later_ones",
     _CONFIRMING + "unheard", "context.epochs[closed]", "context.entered")
_add("7 attest does not reach back", "attest_confirms_without_the_members_of_an_earlier_epoch",
     _CONFIRMING + "unheard", "self.is_attested", "False")
_add("7 attest outlasts its epoch", "attest_ends_with_the_change_that_removes_its_member",
     "rules:Rules._review", "opening.is_attested", "opening._attested_in > 0")
_add("7 attest does nothing", "a_restart_beside_two_dead",
     _OPENING + "attest", "", "return")

_add("8 it never deletes", "a_member_that_was_away_misses_only_what_is_old",
     _FORGETTING + "_prune", "", "return False")
_add("8 it deletes by its own mark", "a_mark_that_only_one_member_reaches_deletes_nothing",
     _FORGETTING + "_prune", "self.old_slots(row, ",
     "(lambda row, count: min(count, row.lane.mark.slot * (row.lane.mark.order >= order)))(row, ")
_add("8 marks come before a share", "a_member_that_was_away_misses_only_what_is_old",
     _FORGETTING + "_horizon", "self._context.share", "self._context.share // 2")
_add("8 each run must send a step before its mark moves", "an_origin_sends_a_little_in_each_of_many_runs",
     _FORGETTING + "__init__", "", "for lane, _ in context.lanes.values(): lane.until_marking = 1 << 17")
_add("8 marks are not echoed", "a_member_skips_during_a_change",
     _FORGETTING + "echo", "", "return")
_add("8 any one mark is echoed", "liars_cannot_make_a_member_skip",
     _FORGETTING + "echo", "epoch.reach(HONEST,", "epoch.reach(lambda *_: True,")
_add("8 it skips on an honest set's marks", "a_mark_that_only_one_member_reaches_deletes_nothing",
     _FORGETTING + "old_slots", "reach(QUORUM,", "reach(HONEST,")
_add("8 it skips what it could fetch", "a_roomy_history_serves_more_than_its_share",
     _SKIPPING + "target", "", "return self._forgetting.old_slots(row, row.ahead)")
_add("8 it gives up on peers that cannot lie",
     "a_member_waits_for_peers_that_have_an_old_batch_and_cannot_lie",
     _SKIPPING + "target", "context.is_honest(since, pending)", "False")
_add("8 it skips before a dead connection times out", "liars_deny_what_a_late_peer_has",
     _SKIPPING + "_has_time", "_PATIENCE * ", "0.5 * ")
_add("8 it never skips", "a_member_that_was_away_misses_only_what_is_old",
     _PULLING + "_skip_to", "", "return 0")

_add("8 it waits for ever for a liar's claim", "a_liar_claims_what_the_others_have_deleted",
     _SKIPPING + "_has_time", "", "return True")
_add("8 an absent peer is waited for in each stream",
     "an_absent_peer_is_waited_for_once_and_not_in_each_stream",
     _SKIPPING + "_has_time", "row.lane", "row")
_add("8 absent peers get no time", "liars_deny_what_a_late_peer_has",
     _SKIPPING + "target", "peer.is_seated and ", "False and ")
_add("8 slow peers are given up among liars", "a_member_waits_for_an_honest_set_however_slow",
     _SKIPPING + "target", "context.is_honest(since, pending)", "False")
_add("8 a lane grows while liars withhold their marks", "a_liar_withholds_its_marks_beside_an_absent_member",
     _FORGETTING + "_admits", "", "return True")
_add("8 it deletes more than it must", "a_full_history_deletes_only_what_it_must",
     _FORGETTING + "_prune", "history.kept <= goal", "False")
_add("8 a reader may fill the disk", "a_slow_reader_does_not_fill_a_small_disk",
     _FORGETTING + "_is_overfull", "self._disk[1]", "self._disk[1] * _OVERFULL")
_add("5 offers wait for bodies", "offers_pass_the_bodies_on_a_slow_link",
     "bodies.serving:Serving.fill", "while offers and",
     "while offers and not self._owed[link][False].sending and")
_add("5 any bytes earn a source time", "a_liar_repeats_one_body_to_stay_the_source",
     _PULLING + "_allow_for", "", "gap.credited = header.slot, 0")
_add("3 a peer that has fallen behind is left behind", "a_slow_member_is_waited_for_after_it_has_been_away",
     _BACKLOGS + "_follow", "if not was_in_step:", "if follower.excused or not was_in_step:")
_add("3 a reset ends the wait", "a_slow_member_is_waited_for_through_resets",
     _BACKLOGS + "_follow", "context.timing.stall", "0")
_add("3 a new stream ends the wait", "a_slow_member_is_waited_for_through_new_streams",
     _BACKLOGS + "_measure", "(*self._earlier, row)", "(row,)")
_add("3 the wait ignores a small disk", "a_slow_member_is_waited_for_where_the_disk_limits_the_history",
     _BACKLOGS + "advance", "self._history.room", "context.limits.history_bytes")
_add("2 a listing is repeated only for a quorum", "liars_bury_a_listing_and_take_their_own_back",
     _LISTING + "expect", "self.flooded.add(link)", "pass")
_add("2 long streams cost the same", "a_liars_long_streams_cost_more",
     _LISTING + "_pace", "max(length, 1)", "1")
_add("4 a liar keeps instances open", "a_liar_calls_nothing_stable_beside_an_absent_member",
     _VOTING + "_room", "min(row.base, slots.settled)", "row.base")
_add("4 a header's claim holds up votes", "a_liars_bare_headers_hold_up_no_vote",
     _VOTING + "may_begin", "self.pacing.admits(row)",
     "self.pacing.may_vouch(row) and not self.pacing.charge(row, [*instance.candidates.values()][0].header)")
_add("every tick weighs a liar's false counts", "a_liars_false_counts_cost_no_later_tick",
     "starting.witnesses:Witnesses.advance", "", "changed = None")
_add("a status waits for later votes", "a_member_starts_amid_more_votes_than_its_link_carries",
     "statuses:Statuses.fill_complete", "link.first_votes & owed", "owed")
_add("bad lines convict whoever passes them on", "padded_lines_convict_only_their_origin",
     "history:Cache.add", "context.convict(context.peers[row.stream.origin.key], bad)", "raise")
_add("a padded line of a history is refused", "a_history_keeps_the_padded_lines_of_an_earlier_release",
     "history:Cache.add", "not is_offered", "True")
_add("9 it owes less than it calls stable", "liars_leave_one_member_with_a_stable_slot_of_a_closed_epoch",
     _CHANGING + "_claim", "", "return row.at.held")

_add("9 a lone survivor is not believed", "a_lone_holder_hands_on_after_a_forced_closing",
     "salvaging:Salvaging._take_claims", "", "return")
_add("9 a survivor's word is enough to vouch", "a_lying_survivor_splits_nobody",
     _PULLING + "offered", "now.is_quorum(", "(")
_add("9 a survivor may add to a closed epoch", "a_lying_survivor_adds_nothing_later",
     "salvaging:Salvaging.advance", "(context.forced, peer.name)", "(context.now, peer.name)",
     "salvaging:Salvaging._note", "(forced, name)", "(self._context.now, name)")
_add("9 a survivor's claims are taken from half a status", "a_survivors_counts_cross_the_closing",
     "rules:Rules.review_epochs", "not was_forced", "False")
_add("9 a trimmed history is not handed on", "a_lone_holder_hands_on_a_trimmed_history",
     _SKIPPING + "_salvage_from", "", "return 0")
_add("9 what force has lost is not reported", "what_force_has_lost_is_reported_as_missed",
     "salvaging:Salvaging.expect", "", "return")
_add("9 a survivor's word proves a stream's length", "a_lying_survivor_makes_nobody_skip",
     _SKIPPING + "_salvage_from", "low <= self.proven.get(row, 0)", "True")
_add("9 nobody is asked for that proof", "a_lone_holder_hands_on_a_trimmed_history",
     _PULLING + "_ask_for_proof", "", "return")
_add("9 what is claimed bars its lane", "what_a_lying_survivor_has_claimed_bars_no_later_batch",
     _FORGETTING + "_admits", "lane.kept - claimed", "lane.kept")
_add("9 false predecessors are kept", "false_predecessors_cost_bounded_memory",
     "salvaging:Salvaging.expect", "self._given_up_at.pop((lane, order), None)", "pass")
_add("3 each lane must move by itself", "a_slow_member_is_waited_for_while_urgent_files_fill_its_link",
     _BACKLOGS + "_measure", "peer.standing.is_fetching", "False")
_add("8 a full disk waits for no reader", "a_full_disk_keeps_what_it_has_fetched_for_a_prompt_reader",
     _FORGETTING + "_last_read", "readers.slowest_prompt()", "readers.log.last")
_add("5 an answer may be of any length", "a_liar_that_serves_slowly_is_not_the_source_for_long",
     _PULLING + "_allow_for", "gap.served > _LONGEST_ANSWER", "False")

_add("9 it enters before a quorum has the certificate",
     "the_old_epoch_runs_until_a_quorum_of_the_new_is_ready",
     _CHANGING + "enter", "self._bundles.is_agreed(each)", "each.bundle")
_add("9 epochs close at once", "a_change_overtakes_an_accepted_broadcast",
     _CHANGING + "close", "closed_before(context.chain, self.signed, folder.closed)",
     "context.chain.latest.number")
_add("9 it drains to any quorum", "a_pair_replaces_its_only_holder",
     _CHANGING + "drain", "now.reach(LASTING, context.backed", "now.reach(QUORUM, context.backed")
_add("9 it owes only what it has delivered", "a_change_overtakes_an_accepted_broadcast",
     _CHANGING + "_debt", "", "count = min(count, row.at.done)")
_add("9 it owes all of a closed epoch", "a_forced_closing_cuts_off_a_broadcast",
     _CHANGING + "_debt", "", "return count")
_add("9 it owes no marks", "a_member_drains_only_once_its_marks_have_spread",
     _CHANGING + "drain", "self._owed_marks.items()", "()")
_add("9 a predecessor outlives a closing without it", "another_folder_drains_in_its_name",
     _CHANGING + "close", "folder.drained < closed", "False")
_add("9 it exits before others know", "a_removed_member_stays_until_its_signature_has_arrived",
     _CHANGING + "seat", "is_known or", "True or")

_add("1 a folder stays known after a closing", "a_closing_does_not_let_an_emptied_member_vote_twice",
     _VOTING + "may_begin", "folder.known[0] < row.stream.epoch", "not folder.known[0]")
_add("1 a new key has no past", "a_new_key_of_an_old_name_has_no_first_start",
     "starting.opening:open_folder", "joined[key] == min(joined.values())", "True")
_add("1 a peer's first answer is not caught up with",
     "a_witness_that_answers_last_does_not_let_an_emptied_member_vote_again",
     "starting.witnesses:Witnesses._lacks", "", "return False")
_add("2 streams keep their price", "a_liars_streams_stop_adding_up",
     _LISTING + "_pace", "2 **", "1 **")
_add("3 only a first batch follows", "an_alarm_follows_what_its_emptied_origin_has_since_delivered",
     _SIGNING + "_afters", "not row.lane.has_late", "True")
_add("3 a thief goes unnoticed", "a_thief_that_splits_a_slot_does_not_silence_the_next_key",
     "history:History.notice_theft", "", "return")
_add("4 votes are taken back late", "a_vote_that_is_handed_back_late_does_not_silence_a_member_that_is_up",
     "votes.ballots:Ballots.voter", "pack(context.folder.settled) <= ", "")
_add("4 an earlier key's lost votes are ignored", "a_new_key_on_an_old_image_does_not_vote_twice",
     "rules:Rules._on_recalled", "voter and ", "False and ")
_add("5 a wait needs a trusted epoch", "a_peer_that_reconnects_does_not_lift_the_wait_for_a_lower_stream",
     _CONTEXT + "sure_count", "self.open_epochs()", "self.trusted")
_add("7 it confirms what it has not vouched for", "a_thiefs_batch_does_not_confirm_the_one_that_it_replaces",
     _CONFIRMING + "advance", "at.judged < at.count", "True")
_add("every stream is newer than every start", "an_unnoticed_restore_does_not_repeat_a_command",
     "reading.meetings:Meetings.signed_since", "", "return 1 << 30")
_add("a liar says what is new", "a_liar_cannot_call_its_history_new",
     "reading.meetings:Meetings._known_slots", "", "return 0")
_add("one source is asked for an alarm", "a_liar_that_votes_without_an_alarms_body_does_not_delay_it",
     _VOTING + "is_small", "", "return False")
_add("a stream names no process", "an_alarm_from_a_restart_beside_a_dead_member_is_new",
     "reading.meetings:Meetings.on_answered", "", "return")
_add("an origin's word waits for the next answer", "an_origins_word_outlives_the_change_that_it_came_in",
     "rules:Rules._review", "self.meetings.review()", "pass",
     "reading.meetings:Meetings.on_answered", "", "self.review()")
_add("1 a new connection undoes an answer",
     "an_emptied_member_does_not_wait_again_for_a_peer_that_it_has_caught_up_with",
     "starting.witnesses:Witnesses.awaited", "in self._shown", "in self.heard")
_add("4 a blank folder leaves its own slots", "a_copy_finishes_its_own_slot_beside_a_dead_member",
     _VOTING + "may_begin", "not row.stream.mine", "True")
_add("5 a held batch of an outranked stream is not vouched for",
     "a_batch_that_is_held_without_a_vote_goes_before_the_next_stream",
     _CONTEXT + "has_ended", "is_outranked or ", "")
_add("5 a removed member vouches only after it has delivered",
     "a_removed_member_votes_on_though_it_may_not_deliver",
     _VOUCHING + "_passed", "", "return lower.at.done")
_add("5 a stream ends in an epoch that may be closed", "a_retired_key_and_an_old_image_are_no_quorum",
     _CONTEXT + "has_ended", " and self.entered in self.trusted", "")

_add("health blames a peer for an absent one",
     "a_batch_that_needs_an_absent_member_does_not_make_its_other_holder_a_fault",
     "starting.witnesses:Witnesses.blamed", "", "return self.ahead")

_add("9 it owes what it has on others' word",
     "a_batch_on_the_word_of_a_liar_and_a_dead_origin_does_not_hold_up_a_closing",
     _CHANGING + "_debt", "if row.at.loose", "if False")
_add("7 a loose count is a receipt", "a_batch_that_nobody_owes_is_not_confirmed",
     _CONTEXT + "firm_counts", "type(said) is LooseCounts", "False")

_PAST = "starting.past:Past."
_add("6 uniform trusts a decision", "a_uniform_delivery_does_not_rest_on_a_vote_that_nobody_has_heard",
     _VOUCHING + "_deliver", "not epoch.uniform", "True")
_add("6 uniform trusts a decision among liars", "a_liar_gives_one_member_the_body",
     _VOUCHING + "_deliver", "not epoch.uniform", "epoch.has_liars")
_add("3 a start is trusted", "an_image_sends_no_command_beside_those_that_lack_its_last",
     _PAST + "is_known", "", "return True")
_add("3 only commands wait", "an_ordinary_broadcast_waits_like_a_command",
     _SIGNING + "_may_sign", "self._past.is_known(urgent=False)", "True")
_add("3 a start does not fetch its past", "an_image_follows_a_command_that_no_honest_set_in_reach_shows",
     _PAST + "_level", "", "return peers")
_add("3 six of seven are strong", "three_images_send_no_command_beside_six_of_seven",
     "epochs:Epoch.may_fail_in_turn", "2 * self._most_faults", "(self._n + self._most_faults) // 2")
_add("3 any quorum of a network is strong", "a_network_waits_for_more_members_than_two_placements_cover",
     "epochs:Epoch.may_fail_in_turn", "members & ~faulty", "members")
_add("3 a rival changes nothing", "a_running_member_waits_anew_once_a_second_copy_has_outranked_it",
     _PAST + "is_known", "", "if self._known_below[urgent].epoch: return True")
_add("3 a listing is an answer", "a_listing_counts_only_once_the_peers_counts_have_followed_it",
     _PAST + "awaited", "self._told.get(peer) is stream", "True")
_add("3 counts wait for the heartbeat", "a_listing_is_followed_by_the_counts_that_would_wait_for_a_heartbeat",
     "statuses:Statuses._tell_past", "", "return")
_add("3 attest waives the peers in reach", "an_attested_start_still_fetches_what_its_peers_show",
     _PAST + "awaited", "", "if self._opening.is_attested: return []")
_add("3 a first start waits", "a_first_start_sends_beside_a_quorum",
     _PAST + "__init__", "", "is_first = False")
_add("3 an alarm waits behind commands", "an_alarm_passes_the_commands_that_wait",
     _SIGNING + "_make_way", "", "return")
_add("3 a command follows only the highest stream", "a_command_follows_one_that_an_early_alarm_has_not",
     "reading.log:Log.highest_command", "", "return self._lane(place)[1].highest_stream")
_add("an alarm makes a command late", "an_early_alarm_makes_no_command_late",
     "history:History.has_command", "", "return True")
_add("7 an early alarm is confirmed", "an_early_alarm_is_not_confirmed_before_its_past_has_come",
     _CONFIRMING + "rank", "stream is self.early", "False")
_add("7 a new start's count is a receipt",
     "lost_folders_confirm_nothing_until_a_strong_set_has_answered_them",
     _CONFIRMING + "holders", "peer.standing.is_admitted", "True")
_add("7 a start that no quorum lists is a holder",
     "a_folder_that_only_the_origin_and_a_liar_knew_is_not_taken_for_a_new_members",
     _PAST + "advance", "self._has_been_answered and self._has_been_listed", "self._has_been_answered")
_add("1 a folder that seems new is up",
     "a_folder_that_only_the_origin_and_a_liar_knew_is_not_taken_for_a_new_members",
     _OPENING + "_find_no_past", "not read_note(context.store, CONVERTED, bool, False)", "False")
_RECEIPTS, _KEEPING = "reading.receipts:Receipts.", "reading.keeping:Keeping."
_add("a batch names no process", "a_command_is_new_though_an_honest_set_has_it_when_it_first_answers",
     "reading.meetings:Meetings.heard_of", "", "return set()")
_add("no process is passed on", "a_command_is_new_to_a_start_that_cannot_reach_its_origin",
     "reading.meetings:Meetings.heard_of", ", *each.met", ",")
_add("3 each origin judges a shared link alone", "a_slow_link_that_many_origins_share_loses_nothing",
     _BACKLOGS + "_measure", "peer.standing.is_fetching", "False")
_add("a start waits for no witness", "a_command_is_new_though_its_witnesses_answer_after_it_has_come",
     _RECEIPTS + "_has_waited", "", "return True")
_add("a command needs no receipt", "a_command_waits_until_a_quorum_has_its_receipt",
     _RECEIPTS + "is_saved", "context.is_saved_by(epoch, savers)", "True")
_add("receipts are not handed back", "a_command_that_a_lost_run_has_had_is_not_new",
     _RECEIPTS + "_take_in", "", "return False")
_add("any quorum of witnesses will do", "a_command_is_not_new_while_all_that_have_its_receipt_are_unheard",
     _RECEIPTS + "_is_witnessed", "epoch.is_strong(", "epoch.is_quorum(")
_add("a restarted witness is sure", "witnesses_on_images_do_not_make_a_command_new",
     _KEEPING + "_load", "each in self._sure", "True")
_add("no witness is sure", "a_command_that_was_sent_during_a_restart_is_new_beside_faults",
     _KEEPING + "_load", "each in self._sure", "False")
_add("a peer without a receipt is a witness", "a_command_that_an_earlier_release_has_handed_over_is_not_new",
     _RECEIPTS + "_is_witnessed", "kept.is_whole", "True")
_add("a first receipt leaves out the past", "a_command_that_an_earlier_release_has_handed_over_is_not_new",
     _RECEIPTS + "_become_whole", "self._raise(row.lane, row.place(count))", "pass")
_add("any receipt is believed", "a_liar_cannot_raise_a_receipt",
     _RECEIPTS + "_last_epoch_of", "hmac.compare_digest(receipt.tag, _tag(secret, receipt))", "True")
_add("a pair's witness forgets what it has sent", "half_of_a_pair_hands_a_command_over_alone_and_once",
     _KEEPING + "on_disconnect", "", "return")
_add("a receipt shows no lost run", "a_position_that_was_restored_with_its_folder_repeats_no_command",
     _RECEIPTS + "on_kept", "self._on_lost_run()", "pass")
_add("a restored position is trusted", "a_position_that_was_restored_with_its_folder_repeats_no_command",
     "reading.readers:Readers.doubt_positions", "", "return")
_add("4 it votes before a quorum has saved that", "a_vote_waits_until_a_quorum_has_saved_it",
     _VOTING + "is_saved", "", "return True")
_add("4 no vote is saved", "an_image_does_not_help_a_liar_to_split_a_large_group",
     _VOTING + "is_saved", "", "return True", _VOTING + "on_intent", "", "return")
_add("4 a saved vote may have a rival", "two_copies_do_not_help_a_liar_to_split_a_large_group",
     _VOTING + "on_noted", ", *noted.rivals", "")
_add("4 a peer intends any number of batches", "a_liar_fills_one_instance_with_intents",
     "votes.instance:Instance.batches_of", "voter == rank", "False")
_add("1 a crash loop uses up the streams", "a_crash_loop_leaves_streams_for_alarms",
     _LISTING + "pause_for_own", "", "return 0")
_add("2 a forgotten stream is waited for", "a_start_whose_stream_is_paced_gets_its_turn",
     _LISTING + "_pace", "origin in waiting.listers and waiting.order >", "waiting.order >=")
_add("2 hearsay crowds out the running stream", "a_start_whose_stream_is_paced_gets_its_turn",
     _LISTING + "on_listed", "each is not waiting", "True")
_add("1 a blank folder ends a stream at once", "a_feigned_blank_folder_has_no_broadcast_refused",
     _OPENING + "_has_ended", "is_overtaken and ", "False and ")
_add("1 a lost folder's word still counts",
     "what_a_lost_folder_has_said_counts_no_more_once_its_successor_is_up",
     _LISTING + "is_superseded", "", "return False")
_add("1 any answers stand in for an absent peer",
     "an_emptied_member_catches_up_with_what_was_passed_before_its_stream_was_listed",
     "starting.witnesses:Witnesses.awaited", "self._informed - unsure", "self.heard.keys() - unsure")
_add("1 a blank folder awaits every peer", "an_emptied_member_recovers_beside_a_dead_peer_under_crash_faults",
     "starting.witnesses:Witnesses.ask_again", "", "return []")
_add("a receipt keeps a removed name", "an_old_receipt_that_names_a_removed_origin_is_no_sign_of_a_restore",
     _RECEIPTS + "_take_in", "context.has_stayed(name, epoch)", "True")
_add("6 uniform counts those that have drained",
     "a_straggler_delivers_nothing_uniform_that_only_it_would_owe",
     _VOUCHING + "_deliver", "peer not in moved", "True")
_add("a pair's count is a receipt", "half_of_a_pair_whose_count_has_outrun_its_receipt_repeats_no_command",
     _KEEPING + "on_disconnect", "commands.items()", "()")
_add("a name has one receipt", "a_replaced_device_does_not_overwrite_its_successors_receipt",
     _KEEPING + "_load", "each.key", "each.name.encode()",
     _KEEPING + "_save", "peer.key", "peer.name.encode()")
_add("a receipt outlives a downgrade", "a_receipt_says_nothing_of_a_release_that_was_put_back",
     _KEEPING + "on_first_standing", "elif kept.is_whole", "elif False")
_add("a copy is a witness", "copies_that_have_recovered_beside_an_absent_member_are_not_its_witnesses",
     _KEEPING + "__init__", "", "is_copy = False")
# fmt: on
