"""Plans on networks, from the checker alone."""

import json
import random
from array import array
from collections import Counter
from dataclasses import replace

import pytest

from rbfoundry.check import check, space
from rbfoundry.check.orders import ORDERS, SWEEPS
from rbfoundry.check.placements import Listed
from rbfoundry.core import accounts
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Trace, TraceError
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import check_plan, confirm_plan
from testbed.known import ANSWERS as THRESHOLD_ANSWERS
from testbed.known import DATA, load
from testbed.networks.known import ANSWERS, COSTS, FIGURES, FOLDER, known_plans, load_plan, problem_of
from testbed.networks.plans import start
from testbed.networks.traps import TRAPS

GOOD = [case for case in ANSWERS if case["verdict"] != "error"]
TRAPPING = [json.loads(line) for line in (DATA / "network-traps.jsonl").read_text().splitlines()]
TRAPPED = [(name, case) for case in GOOD + TRAPPING for name in case["traps"]]


def decide(source, problem, **options):
    verdict, charges = check_plan(source, problem, **options)
    assert verdict.flaw(parse(source, problem.adversary)) is None
    return verdict.outcome, *charges, verdict.messages, verdict.steps


def test_known_answers():
    assert len(ANSWERS) == 96
    for case in ANSWERS + TRAPPING:
        if case["verdict"] == "error":
            with pytest.raises(InputError):
                check_plan(case["source"], load_plan(case))
        else:
            assert decide(case["source"], load_plan(case)) == (case["verdict"], *map(case.get, COSTS)), case


@pytest.mark.parametrize(
    "options",
    [{"reduce": stage} for stage in Reduction] + [{"order": order} for order in (*ORDERS, *SWEEPS)],
    ids=str,
)
def test_every_stage_and_order_gives_the_known_answer_where_it_finishes(options):
    outcomes = Counter()
    for case in GOOD + TRAPPING:
        if len(case["ranks"]) <= (4 if options.get("reduce") is Reduction.NONE else 9):
            outcome = decide(case["source"], load_plan(case), max_states=20_000, **options)[0]
            assert outcome in (case["verdict"], "inconclusive"), case
            outcomes[outcome] += 1
    assert outcomes["failed"] and outcomes["verified"]


@pytest.mark.parametrize("name", FIGURES)
def test_the_best_known_plans_are_verified_at_their_costs(name):
    for plan in known_plans(name):
        assert decide(plan.source, plan.problem) == ("verified", *plan.costs), plan.name


def test_a_plan_for_an_uneven_ring():
    source = (FOLDER / "hard-ring-16.d3.rbp").read_text()
    problem = problem_of("hard-ring-16").from_origin("d3")
    assert decide(source, problem)[:3] == ("verified", 523, 56)


def test_listed_thresholds_give_the_verdicts_of_thresholds():
    cases = [c for c in THRESHOLD_ANSWERS if c["verdict"] in ("verified", "failed") and 2 <= c["n"] <= 7]
    compared = 0
    for case in cases[::3]:
        protocol, model = load(case)
        if model.f < model.n:
            text = f"lan = {{ price = 1, delay = 1 }}\n[sites]\na = {[f'a{i}' for i in range(model.n)]}"
            verdict = check(protocol, Problem.on_network(text, [model.fault]).adversary)
            assert (verdict.outcome, verdict.messages, verdict.steps) == (
                case["verdict"],
                case["messages"],
                case["steps"],
            )
            compared += 1
    assert compared > 100


def fall_into(monkeypatch, trap, protocol, adversary):
    """From now on the checker tries only the placements that the trap leaves, and mirror images once."""

    def listed(classes, _):
        shares = {
            (each.uniform, *((nodes & part).bit_count() for part in classes for nodes in each[:2])): each
            for each in TRAPS[trap](protocol, adversary)
        }
        kept = sorted(shares.values(), key=lambda each: not each.uniform)
        pairs = array("I", [nodes for each in kept for nodes in each[:2]])
        return Listed(pairs, sum(each.uniform for each in kept))

    monkeypatch.setattr(space, "listed_placements", listed)


def test_every_trap_has_a_case():
    assert {name for name, _ in TRAPPED} == set(TRAPS)


@pytest.mark.parametrize("trap", TRAPS)
def test_the_accounts_alone_catch_a_checker_that_falls_into_a_trap(monkeypatch, trap):
    for case in (case for name, case in TRAPPED if name == trap):
        adversary = load_plan(case).adversary
        protocol = parse(case["source"], adversary)
        fall_into(monkeypatch, trap, protocol, adversary)
        verdict = check(protocol, adversary)
        assert verdict.reason is Reason.UNBALANCED and "placements that were expanded" in verdict.detail, case


@pytest.mark.parametrize("trap", TRAPS)
def test_the_rechecker_catches_a_trap_that_has_fooled_the_accounts_too(monkeypatch, trap):
    case = min((case for name, case in TRAPPED if name == trap), key=lambda case: case["steps"] is None)
    problem = load_plan(case)
    protocol = parse(case["source"], problem.adversary)
    fall_into(monkeypatch, trap, protocol, problem.adversary)
    short = check(protocol, problem.adversary).accounts.placements
    monkeypatch.setattr(accounts, "tally_listed", lambda *_: short)
    fooled = check_plan(case["source"], problem)
    if case["steps"] is None:  # The count of steps has its own list of placements.
        assert fooled.verdict.reason is Reason.ERROR
    else:
        assert fooled.verdict.outcome == "verified"
        assert confirm_plan(case["source"], problem, fooled, record=id).verdict.reason is Reason.DISAGREEMENT


def test_the_accounts_miss_no_single_placement_that_is_left_out_or_replaced(monkeypatch):
    rng, real, tried = random.Random(4), space.listed_placements, 0
    for _ in range(50):
        problem, protocol = start(rng)
        pairs, uniform, _ = real(protocol.classes(), problem.adversary)
        for index in range(len(pairs) // 2 if len(pairs) > 2 else 0):
            before, after = pairs[: 2 * index], pairs[2 * index + 2 :]
            changes = [
                (before + after, uniform - (index < uniform)),
                (before + (after or before)[:2] + after, uniform),
            ]
            changes += [(pairs, uniform - 1)] * (index + 1 == uniform)
            for changed in changes:
                monkeypatch.setattr(space, "listed_placements", lambda *_, changed=changed: Listed(*changed))
                assert check(protocol, problem.adversary, key="none").outcome != "verified"
                tried += 1
        monkeypatch.undo()
    assert tried > 400


def test_a_trace_has_exactly_one_placement():
    violations = set()
    for case in (case for case in GOOD + TRAPPING if case["verdict"] == "failed"):
        adversary = load_plan(case).adversary
        verdict = check(parse(case["source"], adversary), adversary)
        faulty = mask(verdict.trace.liars), mask(verdict.trace.crashers)
        assert faulty in {placement[:2] for placement in adversary.placements}
        violations.add(verdict.violation)
    assert len(violations) >= 3


def test_the_replayer_takes_an_outage_but_not_part_of_one():
    adversary = problem_of("mesh-12-outage").adversary
    protocol = parse("protocol idle\nat others on A from origin: deliver", adversary)
    assert replay(protocol, adversary, Trace((11,), (3, 4, 5), ())) == ("validity",)
    with pytest.raises(TraceError, match=r"the crashers \[3, 4\] are not a placement"):
        replay(protocol, adversary, Trace((11,), (3, 4), ()))


def test_a_plans_verdict_is_stored_whole_and_is_no_threshold_verdict():
    for case in GOOD[:8]:
        adversary = load_plan(case).adversary
        verdict = check(parse(case["source"], adversary), adversary)
        stored = json.loads(json.dumps(verdict.to_json()))
        assert stored["model"] == {"n": adversary.n, "faults": [case["fault"]]}
        assert Verdict.from_json(stored) == verdict
        with pytest.raises(InputError, match="does not name the fault models"):
            Verdict.from_json(stored | {"model": {"n": adversary.n, "faults": ["crash:9"]}})
        with pytest.raises(TypeError, match="no threshold model"):
            _ = verdict.model


def test_a_pass_does_not_stand_for_more_placements():
    plan = known_plans("mesh-12-outage")[0]
    protocol = parse(plan.source, plan.problem.adversary)
    wider = Problem.on_network(plan.problem.network_text, ["byzantine:1,crash:1@site"], plan.problem.ranks)
    verdict = check(protocol, plan.problem.adversary)
    assert "placements" in replace(verdict, faults=wider.adversary).flaw(protocol)
