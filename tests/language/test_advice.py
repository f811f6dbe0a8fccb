"""Likely slips, and the theorems that refuse a request."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.language.lint import slips
from rbfoundry.language.parse import parse
from rbfoundry.language.theorems import impossible, impossible_together
from testbed.known import ANSWERS, load, source


@pytest.mark.parametrize(
    ("old", "new", "advice"),
    [
        ("on ECHO", "on EHCO", "EHCO is tested, but no rule sends it"),
        ("on ECHO", "on EHCO", "ECHO is sent, but no rule tests it"),
        ("2*f+1", "n+5", "never holds"),
        ("on INIT from origin", "on INIT from 2 of all", "at most 1 of all send INIT"),
        ("on READY from 2*f+1", "at others on READY from 2*f+1", "no rule delivers at origin"),
        ("origin: send ECHO", "origin: relay ECHO", "flood"),
        ("on broadcast", "on READY from all", "never starts"),
    ],
)
def test_slips(old, new, advice):
    model = Model(7, 2)
    assert slips(parse(source("bracha"), model), model) == []
    assert advice in "\n".join(slips(parse(source("bracha").replace(old, new), model), model))


def test_no_theorem_rules_out_a_known_verified_protocol():
    for case in ANSWERS:
        if case["verdict"] == "verified":
            assert impossible(load(case)[1], case["messages"], case["steps"]) is None, case


@pytest.mark.parametrize(
    ("n", "fault", "budget", "steps", "reason"),
    [
        (6, "byzantine:2", 999, None, "3B"),
        (7, "byzantine:2", 999, 3, None),
        (2, "byzantine:1", 1, 1, None),  # the one correct node has nobody to disagree with
        (5, "byzantine:1,crash:1", 999, None, "3B + 2C"),
        (6, "byzantine:1,crash:1", 999, None, None),
        (6, "crash:3,uniform", 999, None, "2f"),
        (4, "crash:3", 9, 1, None),
        (9, "crash:3", 7, None, "n-1"),
        (9, "crash:3", 31, None, "below 32"),
        (9, "crash:3", 32, 1, None),
        (9, "crash:3", 99, 0, "0 steps"),
        (9, "byzantine:1", 99, 1, "1 step"),
        (9, "crash:2,uniform", 99, 1, "1 step"),
        (9, "crash:1,uniform", 99, 1, "1 step"),
        (9, "crash:1,uniform", 99, 2, None),
    ],
)
def test_theorems(n, fault, budget, steps, reason):
    found = impossible(Model.parse(n, fault), budget, steps)
    assert found is None if reason is None else reason in found


@pytest.mark.parametrize(
    ("n", "faults", "reason"),
    [
        (7, ("crash:3", "byzantine:2"), "at least 9 nodes"),
        (8, ("byzantine:2", "crash:3"), "at least 9 nodes"),
        (9, ("crash:3", "byzantine:2"), None),
        (6, ("crash:3", "byzantine:2"), "3B"),
        (4, ("crash:1", "byzantine:1"), None),
        (4, ("crash:1", "crash:3"), None),
        (8, ("crash:3,uniform", "crash:5"), "at least 9 nodes"),
        (9, ("crash:3,uniform", "crash:5"), None),
        (4, ("byzantine:1,uniform", "crash:1"), None),
    ],
)
def test_theorems_for_several_models(n, faults, reason):
    found = impossible_together([Model.parse(n, fault) for fault in faults], 999)
    assert found is None if reason is None else reason in found
