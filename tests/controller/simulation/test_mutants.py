"""Each of the model's mutants is planted in the real machine, and a scripted scenario must then fail.

Each scenario is also a test of its own. `python -m testbed.controller --mutant NAME` tries seeds.
"""

import pytest

from testbed.controller import fate, lies
from testbed.controller.judge.record import Violation
from testbed.controller.model import scenarios
from testbed.controller.mutants import MUTANTS, planted
from tests.controller.simulation import test_exact_outcomes as exact
from tests.controller.simulation import test_handover as handover
from tests.controller.simulation import test_liars as liars
from tests.controller.simulation import test_lost_folders as lost
from tests.controller.simulation import test_removal as removal
from tests.controller.simulation import test_skipping as skipping
from tests.controller.simulation import test_starts as starts

FORK = liars.test_a_fork_that_a_liar_hands_over_reaches_all_or_is_missed
LAGGING_FORK = removal.test_all_deliver_both_sides_of_a_fork_that_removed_members_gave_a_lagging_member
TWICE = lost.test_an_origin_that_signs_a_slot_twice_is_heard_by_all
GAP = handover.test_what_follows_a_gap_at_its_only_holder_reaches_all
LIE = liars.test_no_lie_makes_a_correct_member_look_bad
DROPPED = removal.test_a_liar_that_builds_on_a_place_whose_hash_was_dropped_repeats_nothing_and_hides_nothing

# The promise that breaks, and the scenario with its arguments. With None it is the scenario's own assertion.
CAUGHT = {
    "no-signatures": ("forgery", LIE, "liar-4", lies.forge),
    "parent-only-vouched": (
        "totality",
        liars.test_a_decided_batch_waits_for_a_parent_that_is_only_vouched_for,
    ),
    "no-following": (
        "totality",
        handover.test_the_newer_history_does_not_push_out_what_a_lagging_member_alone_has,
    ),
    "vouch-without-holding": (
        "needless miss",
        skipping.test_a_batch_that_a_liar_names_and_never_serves_is_not_missed,
    ),
    "skipped-is-refused": ("totality", LAGGING_FORK, 1, False, True),
    "old-must-be-held": ("totality", LAGGING_FORK, 1, False, True),
    "deliver-on-honest-set": (
        "confirmed",
        starts.test_a_line_that_all_hold_is_not_confirmed_until_it_is_stable,
    ),
    "first-branch-wins": (
        "totality",
        removal.test_a_liar_in_an_epoch_that_allowed_none_splits_nothing_once_it_is_allowed,
    ),
    "skip-on-a-peers-word": ("needless miss", GAP, "liar-4", "bcde"),
    "old-is-silent": ("order", fate.simulate, 281),
    "stop-early": ("totality", liars.test_what_one_member_alone_decided_reaches_all_across_restarts, ""),
    "prune-early": (None, liars.test_nothing_is_old_until_a_later_batch_is_stable),
    "old-heads-dropped": ("totality", TWICE, "pair", 6, 0),
    "old-epoch-runs-on": (
        "health",
        handover.test_what_a_member_delivers_after_it_has_signed_ready_is_handed_over_too,
    ),
    "name-only-delivered": (
        "totality",
        handover.test_under_a_uniform_model_what_only_the_dead_had_delivered_reaches_the_rest,
        True,
    ),
    "no-word-is-enough": ("totality", GAP, "liar-4", "bcde"),
    "one-word-in-the-epoch": ("decided", LIE, "liar-4", lies.vouch_for_anything),
    "first-handover-only": (
        "health",
        lost.test_a_member_that_lost_its_folder_after_its_handover_hands_over_again,
    ),
    "full-is-silent": (
        "totality",
        liars.test_a_lane_that_is_flooded_with_forks_is_given_up_aloud_and_alone,
        "a",
    ),
    "forgotten-is-new": ("once", DROPPED, "delivered"),
    "forgotten-is-silent": ("order", DROPPED, "a fork"),
    "forget-open-epochs": (
        "missed count",
        skipping.test_a_pruned_batch_that_a_liar_names_again_is_not_missed,
    ),
    "closing-ignored": (
        "closing",
        removal.test_a_stolen_keys_lines_are_replayed_after_its_removal_and_end_at_closing,
    ),
    "close-early": (None, removal.test_a_certificate_may_close_as_soon_as_all_are_up),
    "origins-never-ask": (
        "totality",
        lost.test_an_origin_asks_for_a_round_when_only_it_knows_that_its_slot_is_stuck,
        True,
    ),
    "deliverers-never-ask": ("totality", lost.test_a_voter_that_forgets_beside_a_liar_splits_nothing),
    "voters-never-ask": (
        "totality",
        lost.test_a_member_that_has_only_voted_for_such_a_line_asks_for_a_round,
        "ab",
    ),
    "trust-the-folder": ("once", lost.test_it_rejoins_by_itself_and_repeats_no_delivery, "pair", "none", 0),
}


def test_the_model_and_the_machine_have_the_same_mutants():
    assert set(scenarios.MUTANTS) == set(MUTANTS) == set(CAUGHT)


@pytest.mark.parametrize("name", CAUGHT)
def test_a_mutant_is_caught(name):
    promise, scenario, *arguments = CAUGHT[name]
    with planted(name), pytest.raises(Violation if promise else AssertionError) as caught:
        scenario(*arguments)
    assert getattr(caught.value, "promise", None) == promise


def test_forgetting_open_epochs_also_loses_a_line():
    """Without the mutant all five deliver it. Its place is old, so the judge alone would not object."""
    with planted("forget-open-epochs"):
        world, fork = exact.a_fork_after_refills("")
    assert not any(fork in world.got(label) for label in "abcde")
