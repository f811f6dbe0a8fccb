"""The abstract model's quick scenarios, limits and mutants. `python -m testbed.controller.model` runs all."""

import pytest

from testbed.controller.model.scenarios import LIMITS, MUTANTS, SCENARIOS, check
from testbed.controller.model.search import HOLDS, INCONCLUSIVE, explore

# A change that loses states would weaken the check, so the counts of all states and of final ones are pinned.
QUICK = {
    "fork": (2_727, 32),
    "lost-reader": (3_346, 34),
    "site": (8_105, 262),
    "lost-voter": (19_979, 42),
    "lost-after-change-4": (20_185, 206),
    "lost-after-change": (29_314, 500),
    "crash": (28_621, 1_097),
    "closing-goes-on": (38_826, 5_671),
    "fork-fills-early": (44_276, 1_894),
    "closing": (60_442, 76),
    "all-in-steps": (60_876, 217),
}
SLOW = {"closed-and-restored", "old-must-be-held", "old-is-silent"}
UNSAFE = {
    "no-signatures": "forgery",
    "skip-on-a-peers-word": "skipped inside the window",
    "one-word-in-the-epoch": "delivered in its epoch what the protocol did not decide",
    "forgotten-is-new": "duplicate",
    "forget-open-epochs": "missed without a gap",
    "closing-ignored": "added to a closed epoch",
    "trust-the-folder": "a `delivery` is repeated",
}


@pytest.mark.parametrize("name", QUICK)
def test_a_scenario_holds(name):
    assert check(name) == (HOLDS, *QUICK[name], [])


@pytest.mark.parametrize("name", [name for name in (*LIMITS, *MUTANTS) if name not in SLOW])
def test_a_limit_or_mutant_fails(name):
    assert check(name).verdict.startswith(UNSAFE.get(name, "split: "))


def test_a_trace_tells_the_shortest_story():
    assert check("stop-early").trace == ["a decides x1", "c prunes behind x1"]


def test_a_search_that_is_cut_short_does_not_hold():
    assert explore(SCENARIOS["fork"], most_states=100).verdict == INCONCLUSIVE
