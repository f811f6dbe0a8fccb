"""A wrong "impossible" is a wrong answer, so the bounds are held against every protocol known to be right."""

import re
from itertools import combinations, product
from pathlib import Path

import pytest

from rbfoundry.core.model import Model
from rbfoundry.language.theorems import impossible_together, lower_bound, strongest_bound
from rbfoundry.proof.prove import prove
from testbed.known import ANSWERS, DATA, load
from testbed.records import RECORDS, read_records

EXAMPLES = read_records(Path(__file__).parents[2] / "examples" / "records")


def models(n, faults):
    return [Model.parse(n, fault) for fault in faults.split()]


def test_no_theorem_rules_out_a_protocol_that_is_known_to_be_right():
    passes = [(case, *load(case)) for case in ANSWERS if case["verdict"] == "verified"]
    known = [((model,), case["messages"], case["steps"]) for case, _, model in passes]
    known += [record[2:] for record in RECORDS + EXAMPLES]
    for (one, first, a), (other, second, b) in combinations(passes, 2):
        if first == second:
            known.append(((a, b), one["messages"], max(one["steps"], other["steps"])))
    assert len(known) > 450
    for request in known:
        assert impossible_together(*request) is None, request


@pytest.mark.parametrize(
    ("name", "fault", "least"),
    [
        ("ring", "crash:1", 3),
        ("ring", "crash:3", 5),
        ("three-echoes", "byzantine:1", 4),
        ("two-step-uniform", "crash:1,uniform", 3),
        ("two-step-uniform", "crash:2,uniform", 5),
        ("two-step-uniform", "crash:3,uniform", 7),
        ("crash2-uniform-3-steps", "crash:2,uniform", 5),
        ("crash3-uniform-3-steps", "crash:3,uniform", 7),
        ("crash3-uniform-4-steps", "crash:3,uniform", 7),
    ],
)
def test_the_bounds_are_met(name, fault, least):
    for n in (least, least + 2):
        model = Model.parse(n, fault)
        verdict = prove((DATA / "optimal" / f"{name}.rbp").read_text(), model)
        assert verdict.outcome == "verified"
        assert verdict.messages == lower_bound([model], verdict.steps)


@pytest.mark.parametrize(
    ("n", "faults", "steps", "theorem", "least"),
    [
        (1, "crash:1,uniform", 0, "1", 0),
        (2, "byzantine:1", 1, "1", 1),
        (4, "crash:3", 1, "1", 9),
        (9, "crash:0", None, "1", 8),
        (9, "crash:3", 1, "1", 32),
        (9, "crash:3", 0, "C", None),
        (6, "byzantine:2", None, "A", None),
        (7, "byzantine:2", None, "1", 30),
        (7, "byzantine:2", 2, "5", None),
        (8, "byzantine:2", 2, "6", 48),
        (16, "byzantine:2", 3, "1", 75),
        (9, "byzantine:1", 1, "C", None),
        (9, "byzantine:1,uniform", None, "1", 24),
        (5, "byzantine:1,crash:1", None, "A", None),
        (9, "byzantine:1,crash:1", None, "1", 32),
        (9, "byzantine:1,crash:1,uniform", None, "2", 36),
        (8, "byzantine:2 crash:3", None, "A", None),
        (9, "byzantine:2 crash:3", None, "1", 48),
        (9, "byzantine:2 crash:3", 2, "5", None),
        (10, "byzantine:2 crash:3", 2, "6", 80),
        (9, "byzantine:2 crash:1,uniform", None, "2", 43),
        (6, "crash:3,uniform", None, "B", None),
        (8, "crash:3,uniform crash:5", None, "B", None),
        (9, "crash:3,uniform crash:5", None, "2", 54),
        (9, "crash:2,uniform", 1, "C", None),
        (9, "crash:3,uniform", None, "3", 44),
        (9, "crash:3,uniform", 3, "4b", 45),
        (9, "crash:3,uniform", 2, "4", 54),
        (9, "crash:4,uniform", 3, "3", 55),
    ],
)
def test_the_strongest_theorem(n, faults, steps, theorem, least):
    assert strongest_bound(models(n, faults), steps)[:2] == (theorem, least)


def test_a_refusal_names_the_largest_bound_at_once():
    for budget in (0, 5, 10, 29):
        assert "below 30" in impossible_together(models(7, "byzantine:2"), budget)
    assert impossible_together(models(7, "byzantine:2"), 30) is None
    assert "at least 9 nodes" in impossible_together(models(6, "crash:3 byzantine:2"), 999)


def test_what_a_refusal_offers_is_not_refused_in_turn():
    kinds = (
        "crash:3",
        "crash:3,uniform",
        "byzantine:2",
        "byzantine:1,crash:1,uniform",
        "byzantine:2 crash:3",
    )
    offers = 0
    for n, faults, budget, steps in product(range(3, 12), kinds, (5, 31, 45, 99), (None, 0, 1, 2, 3)):
        if reason := impossible_together(models(n, faults), budget, steps):
            for offer in filter(None, reason.partition("rules out: ")[2].split("; or ")):

                def offered(pattern, otherwise, offer=offer):
                    return int(match[1]) if (match := re.search(pattern, offer)) else otherwise

                fewer = offer.partition("fewer faults, ")[2].replace(" and ", " ")
                asked = models(offered(r"group of (\d+)", n), fewer or faults)
                limits = offered(r"budget of (\d+)", budget), offered(r"(\d+) step", steps)
                assert impossible_together(asked, *limits) is None, reason
                offers += 1
    assert offers > 500
