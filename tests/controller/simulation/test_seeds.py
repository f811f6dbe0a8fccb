"""Seeded runs of the real machine. `python -m testbed.controller` runs any number of them."""

from collections import Counter

import pytest

from testbed.controller.fate import simulate

SEEDS_IN_A_TEST = 100
USEFUL = {
    "delivery",
    "replayed",
    "expired",
    "missed",
}


@pytest.mark.parametrize("first", range(0, 800, SEEDS_IN_A_TEST))
def test_every_promise_holds_and_the_runs_reach_useful_states(first):
    reached = sum(map(simulate, range(first, first + SEEDS_IN_A_TEST)), Counter())
    assert not USEFUL - set(reached)


def test_a_seed_tells_the_same_story_again():
    stories = [], []
    for story in stories:
        simulate(7, transcript=story.append, shows_frames=True)
    assert stories[0] == stories[1]
    assert len(stories[0]) > 100
