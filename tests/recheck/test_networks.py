"""The re-checker alone on networks: its placements, its costs, and the shortcuts that it takes."""

import math
import random
from collections import Counter
from itertools import combinations

import pytest
from pysat.solvers import Cadical195

from rbfoundry.recheck import placement, recheck, recheck_plan
from rbfoundry.recheck.export.cnf import claim
from rbfoundry.recheck.network import read_faults, read_network, read_plan
from rbfoundry.recheck.reader import Listed, Placement, UnreadableError, pair, ranks
from rbfoundry.recheck.violations import Questions, find_violation
from rbfoundry.recheck.wiring import Wiring
from testbed import known
from testbed.networks import drawing, routed
from testbed.networks.known import ANSWERS, COSTS, NETWORKS, known_plans
from testbed.networks.literal import literal_placements
from testbed.networks.twin import as_masks

PLANS = [case for case in ANSWERS if case["verdict"] != "error"]
TWO_SITES = """
lan = { price = 1, delay = 1 }
links = [{ between = ["a", "b"], price = 10, delay = 5 }]
[sites]
a = ["a1", "a2"]
b = ["b1", "b2"]
"""
NODES = ["a1", "a2", "b1", "b2"]
FLOOD = "protocol flood\non broadcast: send A to all\non A from all: send A to all, deliver\n"


def arguments(case):
    return case["source"], case["network"], [case["fault"]], case["ranks"]


def costs(answer):
    return tuple(getattr(answer, cost) for cost in COSTS)


def one_site(n):
    nodes = [f"n{rank}" for rank in range(n)]
    return f"lan = {{ price = 1, delay = 1 }}\n[sites]\nall = {nodes}\n", nodes


def test_known_answers():
    for case in ANSWERS:
        answer = recheck_plan(*arguments(case))
        if case["verdict"] == "error":
            assert answer.outcome == "inconclusive" and "cannot read" in answer.reason, case
        else:
            assert (answer.outcome, *costs(answer)) == (case["verdict"], *(case[c] for c in COSTS)), case


def test_the_solver_alone_and_the_exported_claim_give_the_known_answers():
    for case in PLANS:
        network, faults, rules = read_plan(*arguments(case))
        fails = case["verdict"] == "failed"
        assert bool(Questions(Wiring(network.n, rules), faults).violation(math.inf)) == fails, case
        with Cadical195(bootstrap_with=claim(case["source"], network.n, faults)) as solver:
            assert solver.solve() == fails, case


@pytest.mark.parametrize("name", NETWORKS)
def test_the_best_known_plans_are_verified_at_their_costs(name):
    for plan in known_plans(name)[::3]:
        answer = recheck_plan(plan.source, plan.problem.network_text, plan.problem.faults, plan.problem.ranks)
        assert (answer.outcome, costs(answer)) == ("verified", plan.costs), plan.name


def test_a_threshold_model_on_a_network_has_the_same_answer_as_without():
    compared = Counter()
    for case in known.ANSWERS:
        n, fault = case["n"], case["fault"]
        model = known.load(case)[1]
        if 2 <= n <= 7 and model.f < n and "f" not in case["source"].replace("from", "").replace("of", ""):
            network, nodes = one_site(n)
            plain = recheck(case["source"], n, model.liars, model.crashes, model.uniform)
            listed = recheck_plan(case["source"], network, [fault], nodes)
            assert (listed.outcome, listed.messages, listed.steps) == (
                plain.outcome,
                plain.messages,
                plain.steps,
            )
            compared[plain.outcome] += 1
    assert compared["verified"] > 5 and compared["failed"] > 5


def in_sets(placed, n):
    correct = [node for node in range(n) if not placed.faulty >> node & 1]
    cut = frozenset(frozenset(ends) for ends in combinations(correct, 2) if placed.cut & pair(*ends))
    return (
        frozenset(ranks(placed.liars)),
        frozenset(ranks(placed.faulty & ~placed.liars)),
        placed.uniform,
        cut,
    )


@pytest.mark.parametrize("networks", [drawing, routed])
def test_the_placements_are_those_of_the_definition(networks):
    rng = random.Random(1)
    for _ in range(300):
        problem = networks.draw_problem(rng, rng.randint(2, 8))
        text, faults, order = problem.network_text, problem.faults, problem.ranks
        expected, listed = (
            literal_placements(text, faults, order),
            read_faults(read_network(text, order), faults),
        )
        assert expected == {in_sets(each, problem.n) for each in listed.placements}, problem
        assert len(listed.placements) == len(expected)
        assert sorted(as_masks(expected)) == list(problem.adversary.placements), problem


def test_the_placements_that_stand_for_the_rest_fail_exactly_if_one_of_the_rest_does():
    """The known plans under random parts of their placements, which have no pattern to rely on."""
    rng, outcomes = random.Random(2), Counter()
    for case in PLANS:
        network, faults, rules = read_plan(*arguments(case))
        wiring, unlike = Wiring(network.n, rules), Wiring(network.n, rules)
        unlike.classes = [1 << node for node in range(network.n)]
        every = {
            Placement.of(one.liars, one.faulty, flag) for one in faults.placements for flag in (False, True)
        }
        every = rng.sample(sorted(every), min(len(every), 80))
        failing = [one for one in every if find_violation(unlike, Listed.of([one]), math.inf)]
        passing = [one for one in every if one not in failing]
        for some in [passing, *([*passing, one] for one in failing[:4])]:
            if some:
                failed = find_violation(wiring, Listed.of(some), math.inf) is not None
                assert failed == (some is not passing), (case, some)
                outcomes[failed] += 1
    assert min(outcomes[True], outcomes[False]) > 50


def _only_the_largest(_wiring, placements):
    def is_within(one, other):
        return one != other and not (one.liars & ~other.liars or one.faulty & ~other.faulty)

    return [one for one in placements if not any(is_within(one, other) for other in placements)]


def _only_on_the_first_of_each_class(wiring, placements):
    return [one for one in placements if placement._first_in_class(wiring, one) == one]


@pytest.mark.parametrize("shortcut", [_only_the_largest, _only_on_the_first_of_each_class])
def test_the_known_answers_catch_an_unsound_shortcut(monkeypatch, shortcut):
    wrongly_passed = 0
    for case in (case for case in PLANS if case["verdict"] == "failed"):
        network, faults, rules = read_plan(*arguments(case))
        wiring = Wiring(network.n, rules)
        assert find_violation(wiring, faults, math.inf)
        with monkeypatch.context() as patch:
            patch.setattr(placement, "standing_for", shortcut)
            wrongly_passed += find_violation(wiring, faults, math.inf) is None
    assert wrongly_passed


@pytest.mark.parametrize(
    ("right", "wrong"),
    [
        ("price = 10", "price = 1.5"),
        ("price = 10", "price = true"),
        ("price = 10", "price = 10001"),
        ("delay = 5", "delay = 0"),
        ("delay = 5", "delay = 5, absent = true"),
        ("price = 10, delay = 5", "absent = true"),
        ('["a", "b"]', '["a1", "a1"]'),
        ('["a", "b"]', '["a", "c"]'),
        ('"b2"', '"a1"'),
        ("b = ", "c = []\nb = "),
        ("lan", "wan"),
        ("[sites]", "[domains]\nsite = []\n[sites]"),
        ("[sites]", "#" * 70_000 + "\n[sites]"),
        ("[sites]", "[sites"),
    ],
    ids=lambda text: text[:30],
)
def test_a_bad_network_is_never_a_pass(right, wrong):
    assert recheck_plan(FLOOD, TWO_SITES, ["crash:1"], NODES).outcome == "verified"
    answer = recheck_plan(FLOOD, TWO_SITES.replace(right, wrong), ["crash:1"], NODES)
    assert answer.outcome == "inconclusive" and "cannot read" in answer.reason


@pytest.mark.parametrize("fault", ["", "uniform", "crash:4", "outage:2@site", "crash:1@rack", "lost:1"])
def test_a_bad_fault_model_is_never_a_pass(fault):
    assert recheck_plan(FLOOD, TWO_SITES, [fault], NODES).outcome == "inconclusive"


def test_too_many_placements_are_refused_and_never_sampled():
    network = read_network(*one_site(16))
    assert len(read_faults(network, ["crash:8"]).placements) == 39_203
    with pytest.raises(UnreadableError, match="50000 placements"):
        read_faults(network, ["crash:9"])


def test_running_out_of_time_is_inconclusive():
    assert recheck_plan(FLOOD, TWO_SITES, ["crash:1"], NODES, seconds=0).outcome == "inconclusive"
