"""The branch and bound may rule out a placement only if the SAT solver finds no violation with it."""

import json
import math
from collections import Counter
from itertools import combinations

import pytest

from rbfoundry.core.model import Model
from rbfoundry.recheck import bounds, recheck, violations
from rbfoundry.recheck.bounds import Bounds
from rbfoundry.recheck.placement import full_placements
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.wiring import Wiring
from testbed import cyclic, per_node
from testbed.engines import FALSE_PASS, MISSED, compare_engines
from testbed.known import ANSWERS, DATA, source


def wired(text, n, faults):
    return Wiring(n, read(text, n, faults))


def compared(cases):
    tally = Counter()
    for text, n, faults in cases:
        outcome, placements = compare_engines(text, n, faults)
        assert not placements[FALSE_PASS] and not placements[MISSED], (n, faults, text)
        tally += placements + Counter([outcome])
    assert tally["placements ruled out"] and tally["placements open that have a violation"]
    return tally


def listed(cases):
    return [(c["source"], c["n"], per_node.faults_of(Model.parse(c["n"], c["fault"]))) for c in cases]


def test_the_engines_agree_on_the_violations_that_planted_bugs_lose():
    """Each is the shortest of some 80,000 random protocols on which one bug of the benchmark's shows."""
    compared(listed(map(json.loads, (DATA / "rare-violations.jsonl").read_text().splitlines())))


def test_each_engine_alone_gives_the_known_answers():
    cases = [case for case in ANSWERS if case["n"] <= 10]
    tally = compared(listed(cases))
    assert tally["verified"] == sum(case["verdict"] == "verified" for case in cases)
    assert tally["placements open that have none"] == 0


def test_the_engines_agree_on_protocols_rich_in_cycles():
    compared(case for number in range(8) for case in cyclic.walk(f"engines/{number}", 50))


def test_the_engines_agree_on_edited_records():
    walks = [per_node.walk(f"engines/{number}", 6, most_nodes=7) for number in range(4)]
    compared((text, model.n, per_node.faults_of(model)) for walk in walks for text, model, _ in walk)


def test_the_records_need_no_solver():
    for name, text, model in per_node.records():
        faults = per_node.faults_of(model)
        search = Bounds(wired(text, model.n, faults), faults)
        while search.left:
            assert search.try_next() is None, name
        assert search.left == []


def test_every_placement_is_listed_once_up_to_its_classes():
    text = "protocol p\nrole a = 1\nrole b = 2\nrole c = 4\nat a on M from b: send M to c"
    faults = Faults(2, 2, False)
    wiring = wired(text, 8, faults)

    def shape(liars, faulty):
        return [((liars & members).bit_count(), (faulty & members).bit_count()) for members in wiring.classes]

    nodes = [1 << node for node in range(8)]
    every = {
        tuple(shape(sum(liars), sum(faulty)))
        for faulty in combinations(nodes, 4)
        for liars in combinations(faulty, 2)
    }
    assert sorted(tuple(shape(p.liars, p.faulty)) for p in full_placements(wiring, faults, 1000)) == sorted(
        every
    )
    assert full_placements(wiring, faults, 10) is None
    assert full_placements(wiring, Faults(3, 3, False), 1000) is None


@pytest.mark.parametrize("effort", [1, 30, 100, 300, 1000])
def test_running_out_of_effort_rules_nothing_out(monkeypatch, effort):
    monkeypatch.setattr(bounds, "FIRST_EFFORT", effort)
    monkeypatch.setattr(bounds, "MOST_EFFORT", effort)
    for case, (text, n, faults) in zip(ANSWERS[::9], listed(ANSWERS[::9]), strict=True):
        assert recheck(text, n, *faults).outcome == case["verdict"]


def test_a_solver_that_is_stopped_again_and_again_gives_the_same_answers(monkeypatch):
    """Every turn is cut short after a few looks at the clock, until one of the engines finishes."""
    looks = iter(range(10**9))

    def impatient(deadline):
        if deadline < math.inf and next(looks) % 97 == 0:
            raise violations.OutOfTimeError

    monkeypatch.setattr("rbfoundry.recheck.solver.check_clock", impatient)
    cases = [case for case in ANSWERS if case["n"] <= 7][::5]
    for case, (text, n, faults) in zip(cases, listed(cases), strict=True):
        questions = violations.Questions(wired(text, n, faults), faults)
        while True:
            try:
                violation = questions.violation(0)
                break
            except violations.OutOfTimeError:
                continue
        assert violation in (case["violations"] or [None])
    assert next(looks) > 1000


def test_a_turn_that_the_solver_does_not_finish_decides_nothing(monkeypatch):
    forecasts, violation = iter([10.0]), violations.Questions.violation

    def late_unless_placed(questions, deadline, placement=None):
        return violation(questions, deadline if placement else 0, placement)

    monkeypatch.setattr(Bounds, "forecast", lambda _: next(forecasts, 0.0))
    monkeypatch.setattr(violations.Questions, "violation", late_unless_placed)
    assert recheck(source("wrong-single-value"), 7, 2, 0, False).outcome == "failed"


def test_more_kinds_of_step_than_rows_go_to_the_solver():
    rules = "".join(f"on INIT from origin: {verb} X{k} to next {hops} of all\n"
                    for verb in ("send", "relay") for k in range(6) for hops in (1, 2, 3))  # fmt: skip
    text, faults = source("bracha") + rules, Faults(1, 0, False)
    assert Bounds(wired(text, 4, faults), faults).left is None
    assert recheck(text, 4, *faults).outcome == "verified"


def test_a_count_too_large_for_a_machine_word_never_holds():
    text = source("bracha") + f"on ECHO from {2**64 + 1} of all: deliver\n"
    assert recheck(text, 4, 1, 0, False).outcome == "verified"
