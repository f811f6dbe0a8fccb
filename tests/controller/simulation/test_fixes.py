"""Each rule that keeps a confirmed line from being lost or outranked is taken out, and a run must then fail.

Each run is also a test of its own. `python -m testbed.controller --outages --mutant NAME` tries seeds.
"""

import struct

import pytest

from testbed.controller import outages
from testbed.controller.judge.record import Violation
from testbed.controller.mutants import UNDONE, planted
from tests.controller.simulation import test_exact_outcomes as exact
from tests.controller.simulation import test_first_deliveries as firsts
from tests.controller.simulation import test_holes as holes
from tests.controller.simulation import test_joins as joins
from tests.controller.simulation import test_looks_new as new
from tests.controller.simulation import test_removal as removal
from tests.controller.simulation import test_skipping as skipping
from tests.controller.simulation import test_starts as starts
from tests.controller.simulation import test_traffic as traffic
from tests.controller.simulation import test_verdicts as verdicts
from tests.controller.simulation import test_wills as wills


def seeds(count):
    for seed in range(count):
        outages.simulate(seed)


EMPTY = starts.test_an_empty_folder_does_not_count_itself_and_says_for_whom_it_waits, 0
EARLY = starts.test_a_line_that_went_out_below_a_lost_one_is_never_confirmed, "image", False
CAUGHT = {
    "turn-when-there-is-room": (seeds, 50),
    "version-without-run": EMPTY,
    "always-informed": EMPTY,
    "confirm-unsettled": EARLY,
    "early-is-not-judged": EARLY,
    "never-suspect": EMPTY,
    "sign-at-any-place": (
        starts.test_an_alarm_goes_above_a_past_that_cannot_be_fetched_while_the_rest_waits_for_it,
    ),
    "a-blocked-origin-never-asks": (
        joins.test_a_later_member_gets_both_branches_before_what_follows_them,
        1,
        1,
        False,
    ),
    "sign-in-a-closed-epoch": (starts.test_nothing_is_signed_in_an_epoch_that_is_known_to_be_closed, False),
    "any-quorum-confirms": (starts.test_a_pair_confirms_only_with_both_also_across_a_restart,),
    "first-start-is-believed": (
        new.test_a_false_first_start_that_has_met_nobody_confirms_nothing_beside_its_past,
    ),
    "nobody-looks-new": (
        starts.test_a_new_group_sends_without_first_start_while_one_member_is_absent,
        "crash-3",
    ),
    "own-clock-only": (starts.test_a_pairs_returning_disk_outranks_no_later_confirmed_line, "a"),
    "no-joins": (joins.test_a_later_member_gets_both_branches_before_what_follows_them, 1, 1, False),
    "early-fork-is-confirmed": (
        joins.test_an_alarm_at_a_higher_place_is_not_confirmed_if_it_has_passed_a_confirmed_line,
    ),
    "uninformed-word-is-final": (
        joins.test_a_confirmed_line_is_no_second_delivery_on_the_word_of_an_origin_that_forgot_it,
    ),
    "the-removed-have-answered": (starts.test_a_start_learns_what_only_a_removed_member_knew, False, True),
    "claims-stay-home": (starts.test_a_start_learns_what_only_a_removed_member_knew, True, False),
    "the-removed-have-been-told": (
        joins.test_an_old_image_confirms_nothing_with_a_removed_partner_that_was_never_told,
    ),
    "wills-stay-home": (wills.test_one_correct_peer_is_enough_to_learn_of_a_handover_among_liars,),
    "a-start-ends-for-good": (
        new.test_a_member_that_a_late_peer_shows_to_be_on_an_old_folder_is_recovering_again,
    ),
    "up-with-a-gap": (starts.test_an_empty_folder_is_not_up_before_it_has_the_history, "pair", 3, "change"),
    "new-key-overtakes": (starts.test_a_new_keys_lines_come_after_the_old_keys, "crash-4"),
    "only-heads-are-awaited": (
        starts.test_an_empty_folder_gets_the_middle_keys_closed_lines_first_while_the_last_key_sends,
    ),
    "later-keys-are-new": (
        verdicts.test_a_key_that_only_a_lost_folder_knew_gives_no_second_delivery,
        23,
    ),
    "a-skip-holds-up-later-verdicts": (
        verdicts.test_a_skipped_line_that_waits_for_a_liar_holds_up_no_later_one,
    ),
    "a-skip-undoes-a-delivery": (holes.test_a_line_that_a_member_delivered_before_a_skip_is_still_confirmed,),
    "wait-for-caught-liars": (holes.test_no_lane_waits_for_a_member_that_has_been_caught_lying,),
    "nothing-is-beyond-history": (
        holes.test_one_members_word_ends_a_wait_only_for_what_is_beyond_the_history,
        1,
    ),
    "a-slow-holder-reverses-keys": (firsts.test_a_slow_holder_of_a_long_history_does_not_reverse_the_keys,),
    "silence-is-evidence": (
        skipping.test_a_member_that_has_lost_its_folder_is_no_evidence_against_an_absent_holder,
    ),
    "skip-alone": (skipping.test_a_liar_that_answers_only_one_member_cannot_let_it_skip_alone,),
    "one-hole-ends-a-fill": (skipping.test_a_hole_in_the_history_costs_nothing_after_it,),
    "leave-at-once": (removal.test_a_removed_member_hands_over_before_it_stops, "pair", 5),
    "up-without-the-removed": (
        removal.test_all_are_not_up_while_a_removed_member_may_be_the_last_holder,
        "crash-3",
    ),
    "leave-with-the-past": (removal.test_a_removed_member_hands_over_closed_epochs, "pair", "ae"),
    "wait-for-those-that-left": (removal.test_no_lane_waits_for_a_removed_origin_that_has_handed_over,),
    "runs-are-counted-as-one": (exact.test_a_later_runs_line_is_not_taken_for_one_of_those_that_are_skipped,),
    "old-history-stays-home": (seeds, 50),
    "totals-are-trusted": (skipping.test_totals_that_start_again_with_each_share_fill_no_disk,),
    "walk-past-a-skip": (skipping.test_a_branch_on_a_batch_that_only_some_have_delivered_reaches_all,),
    "redialling-earns-credit": (skipping.test_a_liar_that_keeps_redialling_cannot_put_off_a_skip,),
    "rounds-without-end": (starts.test_the_liar_of_a_pair_cannot_drive_the_other_past_the_last_round,),
    "files-are-not-paced": (traffic.test_a_liars_files_are_paced_while_nobody_else_broadcasts,),
}


def failure(name):
    """The broken promise, or the source of the scenario's own assertion."""
    run, *arguments = CAUGHT[name]
    with planted(name), pytest.raises((Violation, AssertionError, struct.error)) as caught:
        run(*arguments)
    if caught.type is AssertionError or getattr(caught.value, "promise", "") == "waiting":
        entry = next(each for each in reversed(caught.traceback) if each.path.parent.name == "simulation")
        return " ".join(str(entry.statement).split())
    return str(caught.value)


# A part of each failure, so that a run which fails for another reason catches nothing.
REASONS = {
    "turn-when-there-is-room": "older wins in one run:",
    "version-without-run": "versions:",
    "always-informed": 'fate(world, lines[-1]) == "waits"',
    "confirm-unsettled": '(fate(world, early), world.got("c")) == ("accepted", [early])',
    "early-is-not-judged": "older wins across a lost folder:",
    "never-suspect": 'fate(world, lines[-1]) == "waits"',
    "sign-at-any-place": "before < after",
    "a-blocked-origin-never-asks": "answered:",
    "sign-in-a-closed-epoch": 'sent(world, "a", line).line is None',
    "any-quorum-confirms": 'UNHELD + "b" in world["a"].health().warnings',
    "first-start-is-believed": "confirmed twice:",
    "nobody-looks-new": 'world.send("a", gap=30) == world.got("b")',
    "own-clock-only": "older wins across a lost folder:",
    "no-joins": 'world.got("d") == lines',
    "early-fork-is-confirmed": "confirmed and reversed:",
    "uninformed-word-is-final": "confirmed twice:",
    "the-removed-have-answered": 'fate(world, lines[-1]) == ("confirmed" if has_left else "waits")',
    "claims-stay-home": "older wins across a lost folder:",
    "up-with-a-gap": 'len(world.got("b")[before:]) >= len(lines) - 10',
    "new-key-overtakes": 'world.got("c") == lines',
    "only-heads-are-awaited": 'world.got("b")[before:] == lines',
    "silence-is-evidence": '(sorted(world.got("c")), world.missed("c")) == (sorted(lines), [])',
    "skip-alone": "totality:",
    "one-hole-ends-a-fill": 'world.got("c")[-200:] == lines[-200:]',
    "leave-at-once": '[(world.got(label), world.missed(label)) for label in away + "d"] == [(lines, [])]',
    "up-without-the-removed": 'health.UNINHERITED + "b" in world["a"].machine.health().warnings',
    "leave-with-the-past": '(world.got("e"), world.missed("e")) == (lines, [])',
    "wait-for-those-that-left": '(world.got("e"), world.missed("e")) == (payloads(world, *chain), [("d",',
    "runs-are-counted-as-one": '[accounted(world, label, "b") for label in "ce"] == [13] * 2',
    "old-history-stays-home": "old history:",
    "totals-are-trusted": 'lane_of(world, "a", "d").state.kept_bytes <= 2 * SHARE',
    "redialling-earns-credit": 'world.run_until(lambda: lines[-1] in world.got("c"), seconds, step=0.1)',
    "rounds-without-end": "'I' format requires 0 <= number <= 4294967295",
    "files-are-not-paced": '8 < len(world.got("a")) < 20',
    "walk-past-a-skip": "needless miss:",
    "the-removed-have-been-told": '{fate(world, line), fate(world, later)} != {"confirmed"}',
    "wills-stay-home": '(fate(world, lines[-1]), world.got("e"), world.all_are_up()) == ("confirmed",',
    "a-start-ends-for-good": '[world.shows(label, "a") for label in "abc"] == ["recovering"] * 3',
    "later-keys-are-new": "once:",
    "a-skip-holds-up-later-verdicts": 'run.world["f"].health().unconfirmed == 1',
    "a-skip-undoes-a-delivery": 'verdict(world, line) == "confirmed"',
    "wait-for-caught-liars": '[world.got(label) for label in "abcd"] == [payloads(world, *chain)] * 4',
    "nothing-is-beyond-history": 'world.got("d") == (lines[-4:] if history == 1 else [])',
    "a-slow-holder-reverses-keys": 'world.got("a")[-len(lines) :] == lines',
}


@pytest.mark.parametrize("name", UNDONE)
def test_a_run_passes_with_the_rule_and_fails_without(name):
    run, *arguments = CAUGHT[name]
    run(*arguments)
    assert REASONS[name] in failure(name)
