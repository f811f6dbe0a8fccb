"""Draws networks like a utility's: 7 to 16 controllers in uneven sites, and faults that they withstand."""

import json
import math
from itertools import combinations
from random import Random

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import lowest_price

SHAPES = ("mesh", "ring", "hubs", "vendors")
FAULTS = {
    "mesh": ["byzantine:1,outage:1@site", "byzantine:1,crash:1", "byzantine:2", "byzantine:1,crash:1@site"],
    "ring": ["byzantine:1,outage:1@site", "byzantine:1,outage:1@site", "byzantine:1,crash:1", "byzantine:1"],
    "hubs": ["byzantine:2", "byzantine:1,crash:1", "byzantine:1", "outage:1@site,uniform"],
    "vendors": ["byzantine:1@vendor", "byzantine:1@vendor,crash:1", "byzantine:1,crash:1@vendor"],
}


def drawn_network(number):
    """The same problem for the same number. Shapes take turns, and no theorem rules out any origin."""
    rng, shape = Random(number), SHAPES[number % len(SHAPES)]
    fault = FAULTS[shape][number // len(SHAPES) % len(FAULTS[shape])]
    while True:
        sizes = [rng.choice([2, 3, 3, 4, 4, 5]) for _ in range(rng.randint(3 + (shape != "vendors"), 5))]
        if not 7 <= sum(sizes) <= 16:
            continue
        try:
            problem = Problem.on_network(_text(rng, shape, sorted(sizes, reverse=shape == "hubs")), [fault])
        except InputError:
            continue
        if all(lowest_price(origin) for origin in problem.origins()):
            return problem


def _text(rng, shape, sizes):
    """Sites lie on a map. A link's delay follows its length, and some are metered radio at a higher price."""
    if shape != "hubs":
        rng.shuffle(sizes)
    sites = {
        name: [f"{name}{i + 1}" for i in range(size)] for name, size in zip("abcde", sizes, strict=False)
    }
    names, places = list(sites), {name: (rng.random(), rng.random()) for name in sites}
    pairs = list(combinations(names, 2))
    if shape == "ring":
        pairs = list(zip(names, names[1:] + names[:1], strict=True))
    elif shape == "hubs":
        pairs = [pair for pair in pairs if pair[0] in names[:2]]
    links = ""
    for pair in pairs:
        length, radio = math.dist(*map(places.get, pair)), rng.random() < 0.2
        price, delay = round(8 + 15 * length + 18 * radio), round(3 + 10 * length + 12 * radio)
        links += f"  {{ between = {json.dumps(pair)}, price = {price}, delay = {delay} }},\n"
    text = f"lan = {{ price = 1, delay = 1 }}\nlinks = [\n{links}]\n\n[sites]\n"
    text += "".join(f"{name} = {json.dumps(nodes)}\n" for name, nodes in sites.items())
    if shape == "vendors":
        vendors = [[] for _ in range(max(*sizes, rng.randint(4, 6)))]
        for nodes in sites.values():
            for vendor, node in zip(rng.sample(vendors, len(nodes)), nodes, strict=True):
                vendor.append(node)
        text += f"\n[domains]\nvendor = {json.dumps([vendor for vendor in vendors if vendor])}\n"
    return text
