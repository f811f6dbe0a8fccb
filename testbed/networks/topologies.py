"""Draws requests on the topologies that utilities build. No draw depends on whether a plan exists."""

import json
from itertools import combinations, pairwise
from random import Random
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.paths import paths
from rbfoundry.language.tariff import Limits

FAULTS = {  # each with its weight, and a space between the models of which any one may apply
    **{"crash:3 byzantine:2": 8, "byzantine:2": 2, "byzantine:1,crash:1": 2, "crash:2 byzantine:1": 2},
    **{"byzantine:1": 2, "crash:3": 1, "crash:2,uniform": 1, "byzantine:1,outage:1@site": 2},
}
CUT_SHARE, ROUTED_SHARE, LIMITED_SHARE = 0.2, 0.3, 0.25
SLACK = (1.5, 2, 2, 3, 4)
"""A limit on delay is this many times that of the fastest path to the furthest node, under the faults."""
ROUND_TRIPS = {
    "Dallas": [],
    "Toronto": [34],
    "Washington": [31, 19],
    "Frankfurt": [123, 93, 91],
    "London": [113, 83, 75, 13],
    "Madrid": [122, 108, 88, 29, 27],
    "Osaka": [150, 169, 172, 232, 244, 257],
    "Sydney": [186, 215, 214, 250, 261, 275, 122],
    "Tokyo": [143, 162, 166, 233, 244, 258, 9, 115],
    "Sao Paulo": [146, 129, 119, 198, 188, 209, 293, 328, 284],
}
"""In ms, to each earlier region: the worse direction in IBM Cloud's published table for August 2024."""


class Request(NamedTuple):
    shape: str
    problem: Problem
    limits: Limits


def drawn_request(number):
    """The same for the same number. The shapes take turns."""
    rng, shape = Random(f"topology {number}"), list(SHAPES)[number % len(SHAPES)]
    while True:
        sizes, links = SHAPES[shape](rng)
        faults = rng.choices(list(FAULTS), list(FAULTS.values()))[0].split()
        if links and rng.random() < CUT_SHARE:
            faults = [f"cut:1,{fault}" for fault in faults]
        if not 7 <= sum(sizes) <= 16:
            continue
        if rng.random() < ROUTED_SHARE:
            links += _routes(rng, len(sizes), links)
        try:
            problem = Problem.on_network(network_text(sizes, links), faults)
        except InputError:
            continue
        if rng.random() >= LIMITED_SHARE:
            return Request(shape, problem, Limits())
        furthest = max(paths(one.adversary).slowest(one.network).delay for one in problem.origins())
        return Request(shape, problem, Limits(max_delay=max(round(rng.choice(SLACK) * furthest), 1)))


def cloud_regions(faults):
    """One node in each. A price grows a little with the distance."""
    trips = ((one, other, ms) for other, row in enumerate(ROUND_TRIPS.values()) for one, ms in enumerate(row))
    links = [link(one, other, 8 + ms // 50, (ms + 1) // 2) for one, other, ms in trips]
    return Problem.on_network(network_text([1] * len(ROUND_TRIPS), links), faults)


def graph(sizes, spans, faults):
    """Sites of these sizes, and equal links between these pairs of them."""
    pairs = sorted({tuple(sorted(ends)) for ends in spans})
    return Problem.on_network(network_text(sizes, [link(*ends, 10, 2) for ends in pairs]), faults)


def ring(sizes, faults, reach=1):
    """Each site has links to the next `reach` on either side."""
    count = len(sizes)
    return graph(sizes, ((at, (at + 1 + gap) % count) for at in range(count) for gap in range(reach)), faults)


def network_text(sizes, links):
    """The sites are called a, b and so on, and the nodes of the first are a1, a2 and so on."""
    entries = (", ".join(f"{key} = {json.dumps(value)}" for key, value in link.items()) for link in links)
    listed = "".join(f"  {{ {entry} }},\n" for entry in entries)
    sites = "".join(
        f"{_site(at)} = {json.dumps([f'{_site(at)}{i + 1}' for i in range(size)])}\n"
        for at, size in enumerate(sizes)
    )
    return f"lan = {{ price = 1, delay = 1 }}\nlinks = [\n{listed}]\n\n[sites]\n{sites}"


def link(one, other, price, delay):
    """Between two sites, given by their numbers."""
    return {"between": [_site(one), _site(other)], "price": price, "delay": delay}


def _site(number):
    return "abcdefghijklmnop"[number]


def _fibre(rng, one, other):
    length = rng.random()
    return link(one, other, round(8 + 12 * length), round(2 + 8 * length))


def _sizes(rng, count, choices):
    """In half of the networks the sites are all alike."""
    return [rng.choice(choices)] * count if rng.random() < 0.5 else rng.choices(choices, k=count)


def _ring(rng):
    sizes = _sizes(rng, count := rng.randint(4, 8), [2, 2, 3, 3, 3, 4])
    return sizes, [_fibre(rng, *ends) for ends in pairwise([*range(count), 0])]


def _chain(rng):
    """Cellular links join the first site to all the rest, or join every two sites, or only their gateways."""
    sizes = _sizes(rng, count := rng.randint(3, 7), [2, 2, 3, 3, 4])
    apart, kind = (
        [(one, other) for one, other in combinations(range(count), 2) if other > one + 1],
        rng.random(),
    )
    backups = [link(*ends, 40, rng.randint(25, 60)) for ends in apart if kind > 0.4 or not ends[0]]
    if kind > 0.7:
        backups = [{**one, "between": [f"{site}1" for site in one["between"]]} for one in backups]
    return sizes, [_fibre(rng, *ends) for ends in pairwise(range(count))] + backups


def _dual_hub(rng):
    sizes = _sizes(rng, 2, [2, 3, 3, 4]) + _sizes(rng, rng.randint(2, 7), [1, 1, 2, 2, 3])
    return sizes, [_fibre(rng, *ends) for ends in combinations(range(len(sizes)), 2) if ends[0] < 2]


def _partial_mesh(rng):
    sizes = _sizes(rng, count := rng.randint(4, 12), [1, 1, 2, 2, 3])
    ring, density = {*map(frozenset, pairwise([*range(count), 0]))}, rng.uniform(0.25, 0.75)
    pairs = (ends for ends in combinations(range(count), 2) if {*ends} in ring or rng.random() < density)
    return sizes, [_fibre(rng, *ends) for ends in pairs]


def _lan(rng):
    return [rng.randint(7, 16)], []


def _routes(rng, count, links):
    """Over two spans, between all the sites that have no link, or between some of them."""
    spans, share, routes = {frozenset(one["between"]): one for one in links}, rng.choice([0.5, 1]), []
    for ends in combinations(map(_site, range(count)), 2):
        is_linked = any({end[0] for end in joined} == {*ends} for joined in spans)
        ways = [
            (sum(leg["delay"] for leg in legs), sum(leg["price"] for leg in legs), via)
            for via in map(_site, range(count))
            if all(legs := [spans.get(frozenset((end, via))) for end in ends])
        ]
        if ways and not is_linked and rng.random() < share:
            delay, price, via = min(ways)
            routes.append({"between": list(ends), "price": price, "delay": delay, "via": [via]})
    return routes


SHAPES = {"ring": _ring, "chain": _chain, "dual hub": _dual_hub, "partial mesh": _partial_mesh, "LAN": _lan}
