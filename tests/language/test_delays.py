"""The theorems on delay, against their literal statements and against plans that are verified."""

import math
from collections import Counter
from dataclasses import replace
from itertools import product
from random import Random

import pytest

from rbfoundry.check import check
from rbfoundry.core.pairs import partners
from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.plan_bounds import floors, least_delay, lowest_price, obstacle_within
from rbfoundry.language.refusal import impossible_plans
from rbfoundry.language.tariff import charges
from testbed.networks import cuts, drawing, plans
from testbed.networks.known import FIGURES, known_plans
from testbed.networks.topologies import graph, ring


def fastest(problem, honest, start, liars=0):
    times = [0 if rank == start else math.inf for rank in range(problem.n)]
    for _, one, other in product(range(problem.n), repeat=3):
        is_down = mask((one, other)) & honest.faulty or partners(honest.cut, one) >> other & 1
        if (joined := problem.network.links[one][other]) and not is_down and not liars >> one & 1:
            times[other] = min(times[other], times[one] + joined.delay)
    return times


def witnesses(problem, liars, limit):
    """Each node that is correct in an honest placement and no liar, with its witnesses there."""
    for honest in (one for one in problem.adversary.placements if not one.faulty & ORIGIN):
        truthful, there = ranks((1 << problem.n) - 1 & ~liars & ~honest.faulty), fastest(problem, honest, 0)
        onward = {node: fastest(problem, honest, node, liars) for node in truthful}
        for target in truthful:
            yield target, mask(node for node in truthful if there[node] + onward[node][target] <= limit)


def as_stated(problem, limit):
    placements = problem.adversary.placements
    for liars in {one.liars for one in placements}:
        sets = {nodes for _, nodes in witnesses(problem, liars, limit)}
        if liars & ORIGIN and any(not one & other for one, other in product(sets, sets)):
            return True
        if not (liars & ORIGIN or (liars and problem.signed)) and any(not one & ORIGIN for one in sets):
            return True
    return any(
        one.uniform and one.crashers >> target & 1 and not nodes & ~one.faulty
        for target, nodes in witnesses(problem, 0, limit)
        for one in placements
    )


def test_a_limit_is_refused_only_as_the_theorems_state():
    rng, seen = Random(0), Counter()
    while seen.total() < 120:
        problem = rng.choice([drawing, cuts]).draw_problem(rng, rng.randint(3, 6))
        problem = replace(problem, signed=rng.random() < 0.3 and any(problem.adversary.liar_sets))
        if len(problem.adversary.placements) <= 40 and lowest_price(problem):
            least = least_delay(problem)
            assert as_stated(problem, least - 1)
            why = obstacle_within(problem, least - 1)
            seen[(why.theorem, len(why.deliveries)) if least > floors(problem).slowest.delay else "N4"] += 1
    assert seen.keys() >= {"N4", ("N8", 2), ("N9", 1)}


@pytest.mark.parametrize(("networks", "signed"), [(drawing, False), (drawing, True), (cuts, False)])
def test_no_verified_plan_is_quicker_than_they_allow(networks, signed):
    rng, slack = Random(1), Counter()
    while slack.total() < 25:
        problem, protocol = plans.start(rng, networks, signed)
        if check(protocol, problem.adversary).outcome == "verified":
            least = least_delay(replace(problem, signed=signed))
            slack[charges(protocol, problem.adversary, problem.network).delay - least] += 1
    assert min(slack) == 0


@pytest.mark.parametrize("name", FIGURES)
def test_nor_is_a_known_plan(name):
    assert all(lowest_price(plan.problem, plan.costs[1]) for plan in known_plans(name)[::-3])


@pytest.mark.parametrize(
    ("problem", "limit", "words"),
    [
        (ring([1] * 12, ["byzantine:1"], reach=2), 7, ["passes through", "which may lie", "N8"]),
        (
            replace(graph([4], [], ["byzantine:1"]), signed=True),
            1,
            ["on the word of", "different values", "N8"],
        ),
        (graph([5], [], ["crash:2,uniform"]), 1, ["may then fail unheard", "N9", "a delay of 2 ms"]),
        (
            graph([9], [], ["crash:3", "byzantine:2"]),
            2,
            ["two links in a row", "theorem 5", "a delay of 3 ms"],
        ),
    ],
)
def test_a_refusal_says_why_and_what_to_ask_for(problem, limit, words):
    reason = impossible_plans([problem], max_delay=limit).reason
    assert all(word in reason for word in words), reason
    assert impossible_plans([problem], max_delay=int(reason.split()[-4])) is None
