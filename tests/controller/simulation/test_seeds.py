"""Seeded runs of the real machine. `python -m testbed.controller` runs any number of them."""

from collections import Counter
from typing import get_args

import pytest

from rbfoundry.controller.machine import wire
from testbed.controller.fate import simulate
from testbed.controller.judge.record import Violation

SEEDS_IN_A_TEST = 250
USEFUL = {
    "delivery",
    "replayed",
    "expired",
    "missed",
    "a liar's line",
    "a line that was handed over",
    "a line signed by a removed key",
    "both sides of a liar's fork",
    "both sides of a lost folder's fork",
    "a refused line",
    "a refused position",
    "an empty folder",
    "an old folder",
    "a round",
    "a round without liars",
    "an epoch slept through",
    "a new member",
    "a second key for a name",
    "a liar shown in health",
    "a closed epoch",
    "too many liars",
    "placements",
    "a change of model",
    "plans that differ",
}


@pytest.mark.parametrize("first", range(0, 1000, SEEDS_IN_A_TEST))
def test_every_promise_holds_and_the_runs_reach_useful_states(first):
    reached = sum(map(simulate, range(first, first + SEEDS_IN_A_TEST)), Counter())
    assert not (USEFUL | {f"`{kind.__name__}` sent" for kind in get_args(wire.Message)}) - set(reached)


# A change of `fate.py` or of the machine may give these seeds other stories.
ONCE_FAILED = {
    "a batch that never settled kept a lane busy": 114670,
    "a member that had no room for a tip never asked about a lower slot": 124221,
    "a head before a skip was named after its hash was dropped": 113373,
    "a peer's header did not raise the bound on replays": 138526,
}


@pytest.mark.parametrize("fault", ONCE_FAILED)
def test_a_seed_that_once_failed(fault):
    assert simulate(ONCE_FAILED[fault])["delivery"]


STILL_FAILING = {
    1040336: "totality",
    1076286: "totality",
    1086131: "totality",
    1013252: "health",
    1077243: "health",
    1020012: "missed count",
    1044537: "livelock",
    1071599: "starved",
}


@pytest.mark.xfail(strict=True, raises=Violation, reason="see docs/known-issues.md")
@pytest.mark.parametrize("seed", STILL_FAILING, ids=lambda seed: f"{STILL_FAILING[seed]}-{seed}")
def test_a_seed_that_still_fails(seed):
    simulate(seed)


def test_a_seed_tells_the_same_story_again():
    stories = [], []
    for story in stories:
        for seed in range(10):
            simulate(seed, transcript=story.append, shows_frames=True)
    assert stories[0] == stories[1]
    assert len(stories[0]) > 1000
