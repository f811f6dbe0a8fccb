"""Seeded runs of the real machine. `python -m testbed.streams` sweeps many more, and shows any one."""

from collections import Counter

import pytest

from testbed.streams.designs import WEIGHTS
from testbed.streams.fate import simulate
from testbed.streams.upheaval import Upheaval

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("first", range(10_000, 10_200, 20))
def test_every_promise_holds(first):
    counts = sum((simulate(seed) for seed in range(first, first + 20)), Counter())
    assert counts["delivery"] and counts["confirmed"] and counts["changes"] and counts["empty starts"]


@pytest.mark.parametrize("group", WEIGHTS)
def test_every_promise_holds_in_each_group(group):
    assert simulate(0, group=group)["new starts"] >= 2


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_every_promise_holds_when_restores_and_changes_come_together(first):
    counts = sum((Upheaval(seed).run() for seed in range(first, first + 10)), Counter())
    assert counts["image starts"] and counts["renewed keys"] and counts["changes"]


@pytest.mark.parametrize(
    "seed",
    [
        5048788,
        6006136,
        7042497,
        7045749,
        7065826,
        7072408,
        7090311,
        9159982,
        9196623,
        21026905,
        23017072,
        23035684,
        26057694,
        29000469,
        29106064,
        29108367,
        29108916,
        30050208,
        30059133,
        30063079,
        32021528,
        50000813,
        53007088,
    ],
)
def test_the_seeds_that_sweeps_have_failed(seed):
    assert simulate(seed)["delivery"]


def test_a_start_counts_as_a_holder_though_a_second_copy_has_ended_its_stream():
    assert simulate(71000337, commands=0.4)["second copies"]


def test_a_member_that_skips_an_emptied_origins_first_batch_takes_the_next_for_new():
    assert simulate(71001119, commands=0.4)["missed"]


def test_a_removed_member_counts_a_peer_that_does_not_take_its_word_for_a_stream():
    assert simulate(77000405, commands=0.3)["changes"]


def test_a_pair_repeats_no_command_that_was_sent_before_the_partners_first_word():
    assert simulate(78000878, group="pair", commands=0.7)["empty starts"]


def test_a_first_status_is_not_complete_without_its_votes():
    assert simulate(500635, group="uniform-3")["empty starts"]


def test_a_removed_members_batch_of_a_closed_epoch_does_not_hold_up_the_next_closing():
    assert Upheaval(634507).run()["changes"]


def test_health_names_the_absent_member_to_which_the_others_must_drain():
    assert Upheaval(31002086).run()["changes"]


def test_an_alarm_is_quick_once_a_lost_folders_command_has_reached_everyone():
    assert Upheaval(51002489).run()["image starts"]


def test_an_image_of_a_pair_sends_nothing_before_its_confirmed_past():
    assert Upheaval(86000024).run()["second copies"]


def test_a_group_is_idle_once_a_liars_withheld_broadcasts_have_arrived():
    assert simulate(28000897)["lies"]


def test_a_removed_liar_that_serves_nothing_is_not_asked_for_ever():
    assert simulate(5052349)["changes"]


def test_a_seed_tells_the_same_story_twice():
    stories = [], []
    for story in stories:
        simulate(3, group="liar-4", transcript=story.append, shows_frames=True)
    assert stories[0] == stories[1] and any("Vote" in line for line in stories[0])
