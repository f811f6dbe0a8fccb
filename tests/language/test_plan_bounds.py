"""The theorems for networks, against the published figures, verified plans, and their literal statements."""

import math
import random
from collections import Counter
from itertools import combinations, product

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.language.obstacles import obstacles
from rbfoundry.language.plan_bounds import floors, lowest_price, obstacle_to
from rbfoundry.language.refusal import impossible_plans
from testbed.networks.drawing import draw_problem
from testbed.networks.known import ANSWERS, COSTS, FIGURES, known_plans, load_plan, problem_of

OPTIMAL = {"pair-8": 78, "vendors-12": 87}  # where counting the nodes that hear from outside a site says more


@pytest.mark.parametrize("name", FIGURES)
def test_the_lower_bounds_of_the_examples(name):
    found = {each.ranks[0]: lowest_price(each) for each in problem_of(name).origins()}
    assert found == {
        origin: OPTIMAL.get(name, least) for origin, least in FIGURES[name]["lower_bounds"].items()
    }


def test_no_theorem_rules_out_a_verified_plan():
    plans = [(plan.problem, plan.costs) for name in FIGURES for plan in known_plans(name)[::5]]
    plans += [
        (load_plan(case), [case[cost] for cost in COSTS]) for case in ANSWERS if case["verdict"] == "verified"
    ]
    for problem, (price, delay, most_sends, *_) in plans:
        assert impossible_plans([problem], price, delay, most_sends) is None
        assert lowest_price(problem, delay, most_sends) <= price


class Literal:
    """Each theorem as journal/proof/bounds.md states it."""

    def __init__(self, problem):
        self.n, self.links = problem.n, problem.network.links
        self.all, self.placements = (1 << problem.n) - 1, problem.adversary.placements
        self.honest = [x for x in self.placements if not x.faulty & 1]

    def n1(self):
        return any(
            x.faulty | y.faulty | z.liars == self.all
            and self.all not in (x.faulty | z.faulty, y.faulty | z.faulty)
            for z in self.placements
            if z.liars & 1
            for x, y in combinations(self.honest, 2)
        )

    def n2(self):
        return any(
            self.distances(x.faulty | z.liars)[j] == math.inf
            for x, z in product(self.honest, self.placements)
            if not z.liars & 1
            for j in ranks(self.all & ~x.faulty & ~z.faulty)
        )

    def n5(self):
        return any(
            y.uniform and x.faulty | y.faulty == self.all and y.crashers & ~x.faulty
            for x, y in product(self.honest, self.placements)
        )

    def n6(self):
        return any(
            self.distances(x.faulty | z.liars, u)[v] == math.inf
            for x, z in product(self.honest, self.placements)
            if z.liars & 1
            for u, v in combinations(ranks(self.all & ~x.faulty & ~z.faulty), 2)
        )

    def cover(self, group, price):
        usable = [
            x
            for x in self.placements
            if any(not group & ~y.faulty and x.faulty | y.faulty != self.all for y in self.honest)
        ]
        barred = {
            x.faulty | z.liars
            for x in {*self.honest, *usable}
            for z in self.placements
            if (z in usable or not z.liars & 1) and group & ~x.faulty & ~z.faulty
        }
        cheapest = [
            min((price(self.links[w][j].price) for j in ranks(group) if self.links[w][j]), default=math.inf)
            for w in range(self.n)
        ]
        allowed = (w for w in range(self.all + 1) if not w & group and all(w & ~nodes for nodes in barred))
        return min((sum(cheapest[rank] for rank in ranks(w)) for w in allowed), default=math.inf)

    def n3(self, sites):
        prices = [link.price for row in self.links for link in row if link and link.price]
        m, nodes = min(prices, default=1), [1 << j for j in range(1, self.n)]
        split = sum(self.cover(j, lambda _: m) for j in nodes)
        split += sum(self.cover(site & ~1, lambda p: p - m) for site in sites if site != 1)
        return max(sum(self.cover(j, lambda p: p) for j in nodes), split, self.tree())

    def tree(self):
        parts, total = [{rank} for rank in range(self.n)], 0
        for price, i, j in sorted(
            (link.price, i, j) for i, row in enumerate(self.links) for j, link in enumerate(row) if link
        ):
            if parts[i] is not parts[j]:
                total, joined = total + price, parts[i] | parts[j]
                parts = [joined if rank in joined else part for rank, part in enumerate(parts)]
        return total

    def n4(self):
        return max(self.distances(x.faulty)[j] for x in self.honest for j in ranks(self.all & ~x.faulty))

    def distances(self, avoided, start=0):
        times = [0 if rank == start else math.inf for rank in range(self.n)]
        for _, i, j in product(range(self.n), repeat=3):
            if self.links[i][j] and not mask((i, j)) & avoided:
                times[j] = min(times[j], times[i] + self.links[i][j].delay)
        return times


def test_each_theorem_is_applied_as_it_is_stated():
    rng, seen = random.Random(0), Counter()
    for _ in range(500):
        problem = draw_problem(rng, rng.randint(2, 7), missing=rng.choice([0, 0.15, 0.3]))
        if len(problem.adversary.placements) > 60:
            continue
        literal, network, known = Literal(problem), problem.network, obstacles(problem.adversary)
        n1, n2, n3, n5 = literal.n1(), literal.n2(), literal.n3(network.sites.values()), literal.n5()
        assert (known.cover is not None, known.divide is not None) == (n1, n5)
        neighbours, n6 = [network.neighbours(rank) for rank in range(problem.n)], literal.n6()
        assert (known.cut(neighbours, []) is not None, known.split(neighbours) is not None) == (n2, n6)
        is_ruled_out = n1 or n2 or n3 == math.inf or n5 or n6
        assert (obstacle_to(problem.adversary, network) is not None) == is_ruled_out
        if obstacle_to(problem.adversary, network) is None:
            assert floors(problem).price >= n3 and floors(problem).slowest.delay == literal.n4()
            seen["above N3" if floors(problem).price > n3 else "at N3"] += 1
        else:
            assert impossible_plans([problem]).origin == problem.ranks[0]
            seen["N1" if n1 else "N2" if n2 else "N5" if n5 else "N3"] += 1
            seen.update(["N6"] * n6)
    assert len(seen) == 7 and seen["at N3"] > seen["above N3"]


@pytest.mark.parametrize(
    ("name", "fault", "limits", "words"),
    [
        ("triangle-9", "byzantine:1@site", {}, ["a1, a2 and a3, which may lie", "N1", "faults, byzantine:1"]),
        (
            "ring-15",
            "crash:2@site",
            {},
            ["a1 to c1 passes through b1, b2, b3, d1, d2 or d3", "N2", "3 more links"],
        ),
        ("dual-hub-16", "byzantine:4", {}, ["every link into a1 and a2 comes from g1,", "N3", "byzantine:3"]),
        (
            "pair-8",
            "outage:1@site,uniform",
            {},
            ["from b1, b2, b3 and b4", "N5", "faults, crash:1,uniform or outage:1@site"],
        ),
        ("pair-8", "crash:4,uniform", {}, ["needs at least 9 nodes", "theorem B"]),
        ("vendors-12", "byzantine:1@vendor", {"budget": 86}, ["below 87", "N3", "a budget of 87 or more"]),
        (
            "ring-15",
            "outage:1@site",
            {"max_delay": 14},
            ["a1 to d3 that avoids e1, e2 and e3", "N4", "of 15 ms"],
        ),
        ("pair-8", "byzantine:1", {"max_sends": 2}, ["21 or more messages", "a limit of 3 or more"]),
    ],
)
def test_a_refusal_names_the_nodes_the_theorem_and_a_change(name, fault, limits, words):
    origins = Problem.on_network(problem_of(name).network_text, [fault]).origins()[:2]
    origin, reason = impossible_plans(origins, **limits)
    assert origin == origins[0].ranks[0] and all(part in reason for part in words), reason
    assert (lowest_price(origins[0], limits.get("max_delay"), limits.get("max_sends")) is None) == (
        "budget" not in limits
    )


def test_the_suggested_link_lifts_the_refusal():
    text = 'lan = { price = 1, delay = 1 }\nlinks = [LINKS]\n[sites]\na = ["a1", "a2"]\nb = ["b1", "b2"]'

    def refusal(*pairs):
        links = ", ".join(f"{{ between = {list(pair)}, price = 9, delay = 9 }}" for pair in pairs)
        return impossible_plans(Problem.on_network(text.replace("LINKS", links), ["crash:1"]).origins())

    assert "no path of links leads from a1 to b1" in refusal().reason
    assert "links between the sites a and b" in refusal().reason
    assert "a link between a2 and b2" in refusal(("a1", "b1")).reason
    assert refusal(("a1", "b1"), ("a2", "b2")) is None


def test_a_lying_origin_and_one_other_node_may_not_separate_the_rest():
    text = """lan = { price = 1, delay = 1 }
        links = [
            { between = ["hub", "a"], price = 9, delay = 9 },
            { between = ["hub", "b"], price = 9, delay = 9 },
        ]
        [sites]
        hub = ["h1", "h2"]
        a = ["a1", "a2", "a3"]
        b = ["b1", "b2", "b3"]"""
    _, reason = impossible_plans([Problem.on_network(text, ["byzantine:1"])])
    assert "from a1 to b1 passes through h1 or h2" in reason and "theorem N6" in reason
    assert "a link between a1 and b1" in reason
    assert impossible_plans([Problem.on_network(text, ["crash:1"])]) is None


def test_an_outage_does_not_separate_a_node_that_it_takes_too():
    text = """lan = { price = 1, delay = 1 }
        links = [{ between = ["a", "b"], price = 9, delay = 9 }, { between = ["a", "b4"], absent = true }]
        [sites]
        a = ["a1", "a2", "a3", "a4"]
        b = ["b1", "b2", "b3", "b4"]"""
    problem = Problem.on_network(text, ["byzantine:1", "outage:1@site"])
    assert impossible_plans(problem.origins()) is None
    assert impossible_plans([problem.ranked(["a1", *problem.ranks[:0:-1]])]) is None


def test_only_the_origins_that_are_asked_for_count():
    origins = problem_of("triangle-9").origins()
    assert impossible_plans(origins[::-1], budget=200).origin == "b3"
    assert impossible_plans(origins[6:], budget=200) is None


def test_a_set_that_can_be_held_needs_enough_writers_though_it_is_no_site():
    text = 'lan = { price = 1, delay = 1 }\n[sites]\nall = ["a", "b", "c", "d", "e"]\n'
    text += '[domains]\nvendor = [["a", "b"], ["c", "d"], ["e"]]\n'
    refusal = impossible_plans([Problem.on_network(text, ["crash:1@vendor", "byzantine:1"]).from_origin("a")])
    assert "into c and d" in refusal.reason and "N3" in refusal.reason
