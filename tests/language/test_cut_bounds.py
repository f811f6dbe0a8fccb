"""The theorems where links are cut, against their statements in journal/proof/bounds.md."""

import math
import random
from collections import Counter
from itertools import combinations, islice, product

import pytest

from rbfoundry.core.pairs import partners
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.language.obstacles import obstacles
from rbfoundry.language.paths import paths
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.language.refusal import impossible_plans
from rbfoundry.proof.prove import check_plan
from testbed.networks.cuts import chain, draw_problem, hub_and_spurs, near_misses, ring


def distances(network, start, avoided, cut):
    times = [0 if rank == start else math.inf for rank in range(network.n)]
    for _, i, j in product(range(network.n), repeat=3):
        if (link := network.links[i][j]) and not mask((i, j)) & avoided and not partners(cut, i) >> j & 1:
            times[j] = min(times[j], times[i] + link.delay)
    return times


def test_each_theorem_is_applied_as_it_is_stated():
    rng, seen = random.Random(0), Counter()
    for _ in range(150):
        problem = draw_problem(rng, rng.randint(3, 6))
        network, placements, everyone = problem.network, problem.adversary.placements, (1 << problem.n) - 1
        if len(placements) > 70:
            continue
        honest, liars = [x for x in placements if not x.faulty & 1], {z.liars for z in placements}
        n7 = any(
            distances(network, u, x.faulty, x.cut)[v] == math.inf
            for x in placements
            for u, v in combinations(ranks(everyone & ~x.faulty), 2)
        )
        deceived = any(
            distances(network, u, x.faulty | z, x.cut)[v] == math.inf
            for x, z in product(honest, liars)
            for u, v in combinations(ranks(everyone & ~x.faulty & ~z), 2)
            if u == 0 or z & 1
        )
        found, neighbours = paths(problem.adversary), [network.neighbours(rank) for rank in range(problem.n)]
        assert (found.unconnected(neighbours) is not None) == n7
        if not n7:
            assert (found.deceived(neighbours) is not None) == deceived
            times = (distances(network, 0, x.faulty, x.cut) for x in honest)
            assert found.slowest(network).delay == max(t for row in times for t in row if t < math.inf)
        for x, z, j in product(honest, liars, range(1, problem.n)):
            if not z & 1 and not (x.faulty | z) >> j & 1:
                writers = x.faulty | z | partners(x.cut, j)
                assert not obstacles(problem.adversary).enough_writers(1 << j) >> writers & 1
        seen["N7" if n7 else "N2 or N6" if deceived else "none"] += 1
    assert len(seen) == 3


def test_no_theorem_rules_out_a_verified_plan():
    verified = 0
    for case in islice(near_misses(random.Random(2)), 1200):
        verdict, charges = check_plan(case.source, case.problem, key="none")
        if verdict.outcome == "verified":
            assert impossible_plans([case.problem], *charges) is None, case
            verified += 1
    assert verified > 100


@pytest.mark.parametrize(
    ("text", "fault", "words"),
    [
        (
            hub_and_spurs(via=["hub"]),
            "outage:1@site",
            "if hub1 and hub2 fail and the link between west and east is cut",
        ),
        (
            ring(),
            "cut:2",
            "are cut, no path of links leads from a1 to b1, though both are correct (theorem N7)",
        ),
        (
            chain(),
            "cut:1",
            "a link between a1 and c1, safe from cuts by 2 circuits; or milder faults, crash:0",
        ),
        (
            ring(size=2),
            "byzantine:1,cut:1",
            "which may lie, so c1 cannot tell the true value from a forged one",
        ),
    ],
)
def test_a_refusal_names_the_cut_links(text, fault, words):
    for origins in (every := Problem.on_network(text, [fault, "crash:0"]).origins()), every[-1:]:
        assert impossible_plans(origins) and lowest_price(origins[0]) is None
    assert words in impossible_plans(every).reason


def test_the_bounds_on_a_ring_count_both_ways_round():
    problem = Problem.on_network(ring(), ["cut:1", "crash:0"])
    assert lowest_price(problem) == 60
    assert (
        "while the link between a and d is cut takes 15 ms"
        in impossible_plans([problem], max_delay=14).reason
    )
