"""Draws the network requests on which the search is tuned and timed. The library is never trained on them."""

import json
import math
from itertools import combinations
from random import Random
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import floors, lowest_price, obstacle_to
from rbfoundry.search.goal import Limits

FAULTS = (
    "byzantine:1",
    "byzantine:1,outage:1@site",
    "byzantine:2",
    "crash:3",
    "byzantine:1,crash:1",
    "byzantine:1@vendor",
    "outage:1@site,uniform",
    "byzantine:2 crash:3",
    "byzantine:1,crash:1@vendor",
    "outage:1@site,crash:1",
    "byzantine:1@site",
    "byzantine:1,crash:1,uniform",
    "byzantine:3",
)
NEW_FAULTS = (
    "byzantine:1,crash:1@site",
    "crash:2,uniform",
    "byzantine:2 outage:1@site",
    "byzantine:1@vendor outage:1@site",
    "byzantine:1,outage:1@site,uniform",
    "outage:2@site",
    "byzantine:1@vendor,crash:1",
    "byzantine:1,crash:2",
    "byzantine:1 crash:2",
    "byzantine:2,crash:1",
)
SIZES, NEW_SIZES = (7, 8, 9, 11, 12, 14, 15), (10, 13, 16)
SETS = {
    "training": (FAULTS, SIZES),
    "tuning": (FAULTS, SIZES),  # for choosing between designs
    "new networks": (FAULTS, SIZES),
    "new sizes": (FAULTS, NEW_SIZES),
    "new faults": (NEW_FAULTS, SIZES + NEW_SIZES),
}


class Request(NamedTuple):
    problem: Problem
    limits: Limits


def drawn_request(kind: str, number: int) -> Request:
    """Each has a network of its own, and no theorem rules it out. Fault models take turns."""
    (models, sizes), random = SETS[kind], Random(f"{kind} {number}")
    while True:
        sites = [random.choice([1, 2, 3, 3, 4, 4, 5]) for _ in range(random.randint(2, 6))]
        if sum(sites) not in sizes:
            continue
        try:
            group = Problem.on_network(_network(random, sites), models[number % len(models)].split())
        except InputError:
            continue
        if obstacle_to(group.adversary, group.network):
            continue
        problem = random.choice(group.origins())
        if lowest_price(problem):
            limits = _limits(random, problem)
            if lowest_price(problem, limits.max_delay, limits.max_sends):
                return Request(problem, limits)


def _limits(random: Random, problem: Problem) -> Limits:
    least = floors(problem)
    timely = Limits(max_delay=round(random.uniform(3, 5) * least.slowest.delay))
    sparing = Limits(max_sends=2 * math.ceil(least.messages / problem.n) + 4)
    return random.choices([Limits(), timely, sparing], [0.5, 0.4, 0.1])[0]


def _network(random: Random, sizes: list[int]) -> str:
    """In half of them prices follow the distances on a map, and in the rest they differ twentyfold."""
    sites = {name: [f"{name}{i}" for i in range(size)] for name, size in zip("abcdef", sizes, strict=False)}
    shape, is_mapped = random.choice(["mesh", "mesh", "ring", "hubs", "patchy"]), random.random() < 0.5
    places, links = [(random.random(), random.random()) for _ in sites], []
    for (i, one), (j, other) in combinations(enumerate(sites), 2):
        shapes = {"ring": j - i in (1, len(sites) - 1), "hubs": i < 2, "patchy": random.random() < 0.7}
        length, radio = math.dist(places[i], places[j]), random.random() < 0.2
        price, delay = round(8 + 15 * length + 18 * radio), round(3 + 10 * length + 12 * radio)
        if not is_mapped:
            price, delay = random.choice([5, 10, 12, 20, 40, 100]), random.randint(2, 30)
        if shapes.get(shape, True):
            links.append(f'{{ between = ["{one}", "{other}"], price = {price}, delay = {delay} }}')
    nodes = random.sample([node for site in sites.values() for node in site], sum(sizes))
    for _ in range(random.choice([0, 0, 0, 2, 5])):
        links.append(f"{{ between = {json.dumps(random.sample(nodes, 2))}, absent = true }}")
    vendors = random.randint(4, 7)
    return "\n".join(
        [
            "lan = { price = 1, delay = 1 }",
            f"links = [{', '.join(links)}]",
            "[sites]",
            *(f"{name} = {json.dumps(members)}" for name, members in sites.items()),
            "[domains]",
            f"vendor = {json.dumps([nodes[i::vendors] for i in range(vendors)])}\n",
        ]
    )
