"""Seeded runs of the real machine. `python -m testbed.streams` sweeps many more, and shows any one."""

from collections import Counter

import pytest

from testbed.streams.designs import WEIGHTS
from testbed.streams.fate import simulate
from testbed.streams.judge.record import Violation


@pytest.mark.parametrize("first", range(10_000, 10_200, 20))
def test_every_promise_holds(first):
    counts = sum((simulate(seed) for seed in range(first, first + 20)), Counter())
    assert counts["delivery"] and counts["confirmed"] and counts["changes"] and counts["empty starts"]


@pytest.mark.parametrize("group", WEIGHTS)
def test_every_promise_holds_in_each_group(group):
    assert simulate(0, group=group)["new starts"] >= 2


@pytest.mark.xfail(strict=True, raises=Violation, reason="a pair runs as crash:1, and believes its partner")
@pytest.mark.parametrize("seed", [6, 9, 31, 42])
def test_a_lying_partner_does_no_harm(seed):
    simulate(seed, group="lying-pair")


@pytest.mark.xfail(strict=True, raises=Violation, reason="journal/controller/streams-judge.md has each")
@pytest.mark.parametrize("seed", [5048788, 6006136])
def test_the_seeds_that_the_last_sweep_failed(seed):
    simulate(seed)


def test_a_removed_liar_that_serves_nothing_is_not_asked_for_ever():
    assert simulate(5052349)["changes"]


def test_a_seed_tells_the_same_story_twice():
    stories = [], []
    for story in stories:
        simulate(3, group="liar-4", transcript=story.append, shows_frames=True)
    assert stories[0] == stories[1] and any("Vote" in line for line in stories[0])
