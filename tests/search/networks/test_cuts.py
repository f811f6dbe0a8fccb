"""The search under routed paths and cut links. Every plan that it hands over is proved again."""

from itertools import islice
from random import Random

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.language.refusal import impossible_plans
from rbfoundry.search.goal import Limits
from testbed.networks.cuts import draw_problem, dual_hub, mesh, ring, routed_ring
from tests.search.on_networks import assert_proven, searching, until


@pytest.mark.parametrize(("sites", "size", "fault"), [("abcd", 1, "cut:1"), ("abcdefgh", 2, "crash:1,cut:1")])
def test_a_ring_gets_its_cheapest_plan(sites, size, fault):
    problem = Problem.on_network(ring(sites, size), [fault, "crash:0"])
    found = until(searching(problem))[-1]
    assert found.charges.price == lowest_price(problem)
    assert_proven(problem, found)


@pytest.mark.parametrize(
    ("text", "faults", "limits"),
    [
        (ring("abcd", 3), ["byzantine:1,cut:1"], Limits(budget=300)),
        (routed_ring("abcde", 3), ["byzantine:1,outage:1@site"], Limits()),
        (dual_hub("abcd", 2), ["outage:1@site,uniform", "crash:1,cut:1"], Limits()),
        (mesh("abc", 3), ["byzantine:1,cut:1"], Limits(max_delay=24)),
    ],
    ids=["ring", "routed ring", "dual hub", "mesh in time"],
)
def test_realistic_networks_get_plans(text, faults, limits):
    problem = Problem.on_network(text, faults).origins()[-1]
    found = until(
        searching(problem, limits), lambda found: found and limits.admit(found[-1].charges), steps=6000
    )[-1]
    assert_proven(problem, found)
    assert impossible_plans([problem], *found.charges) is None


def test_what_it_finds_on_drawn_networks_is_right_and_no_theorem_rules_it_out():
    rng, planned = Random(0), 0
    for _ in range(40):
        problem = draw_problem(rng, rng.randint(4, 7))
        if not impossible_plans([problem]):
            for found in [one for harvest in islice(searching(problem), 120) for one in harvest.found][-1:]:
                assert_proven(problem, found)
                assert impossible_plans([problem], *found.charges) is None
                planned += 1
    assert planned >= 10
