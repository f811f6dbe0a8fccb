"""The search on a network, through its interface. Every plan that it hands over is proved again."""

from itertools import islice

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges
from rbfoundry.search.goal import Limits
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.net import Net, Quorum, Term, delivery
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.shapes.library import Library
from testbed.networks.known import NETWORKS, known_plans, problem_of
from tests.search.on_networks import (
    assert_proven,
    patient_check,
    searching,
    until,
)

LIBRARIES = pytest.mark.parametrize("library", [None, Library()], ids=["shipped", "empty"])


@LIBRARIES
@pytest.mark.parametrize(("name", "bound"), [("pair-8", 78), ("vendors-12", 87)])
def test_a_search_stops_at_the_lower_bound(name, bound, library):
    problem = problem_of(name).from_origin("b2")
    found = until(searching(problem, library=library))
    assert found[-1].charges.price == bound
    assert_proven(problem, found[-1])


@LIBRARIES
@pytest.mark.parametrize(
    "limits", [Limits(budget=300), Limits(max_delay=40), Limits(max_sends=5), Limits(400, 60, 6)], ids=str
)
def test_a_plan_keeps_the_limits(limits, library):
    problem = problem_of("triangle-9")
    harvests = searching(problem, limits, 2, library=library)
    assert_proven(problem, until(harvests, lambda found: found and limits.admit(found[-1].charges))[-1])


def test_a_limit_that_a_theorem_rules_out_is_settled_at_once():
    assert not list(searching(problem_of("triangle-9"), Limits(max_delay=3)))


def test_a_start_that_is_right_is_an_answer_under_a_new_tariff():
    old = known_plans("mesh-12-outage")[0]
    text = old.problem.network_text.replace("price = 25", "price = 31")
    problem = Problem.on_network(text, old.problem.faults)
    [found] = next(searching(problem, starts=[(old.source, old.problem.ranks)])).found
    assert found.source == old.source
    assert found.charges.price > old.costs[0]
    assert_proven(problem, found)


def test_a_bad_start_only_costs_time():
    problem = problem_of("pair-8")
    starts = [
        ("not a protocol", problem.ranks),
        (known_plans("pair-8")[0].source, ("a1", "nobody")),
        (known_plans("pair-8")[0].source, ()),
        ("protocol p\non broadcast: send A to all\non A from origin: deliver\n", problem.ranks),
    ]
    assert_proven(problem, until(searching(problem, starts=starts, library=Library()), bool)[0])


def test_only_what_beats_the_bar_is_handed_over():
    problem = problem_of("triangle-9")
    assert not any(one.found for one in islice(searching(problem, bar=Charges(250, 30, 9)), 300))
    assert until(searching(problem), bool, 300)


@LIBRARIES
@pytest.mark.parametrize("origin", ["a1", "b1", "c1", "d3"])
def test_every_origin_of_an_uneven_ring_gets_a_plan_at_once(origin, library):
    problem = problem_of("hard-ring-16").from_origin(origin)
    assert_proven(problem, until(searching(problem, seed=3, library=library), bool, steps=1200)[0])


def test_a_search_goes_on_from_the_plan_of_another_worker():
    known = next(plan for plan in known_plans("mesh-12") if ".fast" in plan.name)
    limits, starts = Limits(max_delay=known.costs[1]), [(known.source, known.problem.ranks)]
    harvests = searching(
        known.problem, limits, starts=starts, bar=Charges(*known.costs[:3]), library=Library()
    )
    [found, *_] = until(harvests, bool)
    assert found.charges.price < known.costs[0]
    assert_proven(known.problem, found)


def test_delays_too_long_for_the_walks_clocks_are_scaled():
    text = problem_of("pair-8").network_text.replace("delay = 10", "delay = 10000")
    problem = Problem.on_network(text, ["byzantine:1"])
    found = until(searching(problem, Limits(max_delay=20_000)))[-1]
    assert found.charges.delay <= 20_000
    assert_proven(problem, found)


@pytest.mark.parametrize("name", sorted(set(NETWORKS) - {"hard-ring-16"}))
def test_a_known_plan_is_the_same_plan_after_being_a_net(name):
    for known in {plan.source: plan for plan in known_plans(name)}.values():
        net = to_net(parse(known.source, known.problem.adversary))
        assert PlanReferee(known.problem, Limits(), patient_check).judge(net) == known.costs[:3]


def test_a_group_too_small_for_a_vote_gets_a_plan():
    problem = Problem.on_network(
        'lan = { price = 3, delay = 1 }\n[sites]\na = ["a1", "a2"]\n', ["byzantine:1"]
    )
    [found] = until(searching(problem), bool)
    assert found.charges.price == 3
    assert_proven(problem, found)


def test_another_origins_plan_is_a_start():
    """The sites are alike but for a price, so no other start could reach this one so soon."""
    known = next(plan for plan in known_plans("mesh-12-outage") if plan.costs[0] == 522)
    text = known.problem.network_text.replace('["c", "d"], price = 10', '["c", "d"], price = 11')
    problem = Problem.on_network(text, known.problem.faults).from_origin("b2")
    harvests = searching(
        problem, Limits(budget=640), starts=[(known.source, known.problem.ranks)], library=Library()
    )
    found = until(harvests, lambda found: found and found[-1].charges.price <= 640, steps=200)
    assert_proven(problem, found[-1])


def test_a_circuit_that_counts_a_signal_which_is_never_sent_is_judged_without_it():
    known = known_plans("pair-8")[0]
    net = to_net(parse(known.source, known.problem.adversary))
    idle = Term((Quorum(1, 1 << delivery(0) - 1),))
    net = Net(net.size, {**net.gates, delivery(1): (*net.gates[delivery(1)], idle)})
    assert PlanReferee(known.problem, Limits(), patient_check).judge(net) == known.costs[:3]
