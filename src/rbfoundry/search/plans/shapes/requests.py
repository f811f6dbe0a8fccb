"""Draws the requests that a library is trained on: one origin each, of networks such as utilities build."""

import json
import math
from collections.abc import Mapping
from contextlib import suppress
from itertools import combinations, pairwise
from random import Random

from rbfoundry.core.errors import InputError
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.language.tariff import Limits

FAULTS: dict[str, float] = {
    "byzantine:1": 5,
    "byzantine:1,crash:1": 9,
    "byzantine:2": 8,
    "byzantine:2 crash:3": 6,
    "byzantine:1,outage:1@site": 15,
    "byzantine:1,crash:1@site": 4,
    "byzantine:1@site": 2,
    "byzantine:1@vendor": 4,
    "byzantine:1@vendor,crash:1": 5,
    "byzantine:1,crash:1@vendor": 5,
    "byzantine:1 crash:2": 1,
    "byzantine:1,crash:1,uniform": 1.5,
    "byzantine:3": 1.5,
    "crash:1": 1.5,
    "crash:2": 2,
    "crash:3": 2.5,
    "crash:1@site": 2,
    "outage:1@site": 2,
    "crash:2,uniform": 1,
    "outage:1@site,uniform": 4,
    "outage:1@site,crash:1": 2,
}
"""Each with its odds. A space parts the models of which any one may apply."""
_SIGNED, _CUT, _ROUTED, _GAPS = 0.38, 0.05, 0.04, 0.15  # shares of the requests
_TIMELY, _SPARING = 0.3, 0.03
_MOST_PLACEMENTS, _MOST_CUT_NODES = 3000, 13
_TRIES = 25  # networks, before the faults are drawn again

_Pairs = list[tuple[int, int]]


def drawn_request(name: str, faults: Mapping[str, float] = FAULTS) -> tuple[Problem, Limits]:
    """The same for the same name. No theorem rules it out."""
    random = Random(name)
    while True:
        models = random.choices(list(faults), list(faults.values()))[0].split()
        is_signed, is_cut, is_routed = (random.random() < share for share in (_SIGNED, _CUT, _ROUTED))
        for _ in range(_TRIES):
            text = _network(random, is_routed, _MOST_CUT_NODES if is_cut else MAX_NETWORK_NODES)
            with suppress(InputError):
                if problem := _solvable(random, text, ["cut:1," * is_cut + one for one in models], is_signed):
                    limits = _limits(random, problem)
                    if lowest_price(problem, limits.max_delay, limits.max_sends):
                        return problem, limits


def require_trainable(fault: str) -> None:
    """Raises InputError unless some drawn networks can have a plan under it."""
    random, reason = Random(0), f"all have over {_MOST_PLACEMENTS:,} placements, or a theorem rules them out"
    for _ in range(4 * _TRIES):
        try:
            if _solvable(random, _network(random, False, MAX_NETWORK_NODES), fault.split(), False):
                return
        except InputError as error:
            reason = str(error)
    raise InputError(f"no drawn network can be trained on under {fault[:200]!r}: {reason}")


def _solvable(random: Random, text: str, models: list[str], is_signed: bool) -> Problem | None:
    group = Problem.on_network(text, models)
    problem = (group.with_signature() if is_signed else group).from_origin(random.choice(group.ranks))
    return (
        problem if len(problem.adversary.placements) <= _MOST_PLACEMENTS and lowest_price(problem) else None
    )


def _limits(random: Random, problem: Problem) -> Limits:
    least = floors(problem)
    timely = Limits(max_delay=round(random.uniform(3.3, 5.5) * least.slowest.delay))
    sparing = Limits(max_sends=math.ceil(random.uniform(2.2, 3.5) * least.messages / problem.n))
    return random.choices([Limits(), timely, sparing], [1 - _TIMELY - _SPARING, _TIMELY, _SPARING])[0]


def _network(random: Random, is_routed: bool, most: int) -> str:
    spans_of = random.choices(list(_TOPOLOGIES), list(_TOPOLOGIES.values()))[0]
    sizes = [random.randint(7, most)] if spans_of is _lan else _sizes(random, most)
    sizes = sorted(sizes, reverse=True) if spans_of is _hubs and random.random() < 0.7 else sizes
    sites = {
        name: [f"{name}{i + 1}" for i in range(size)] for name, size in zip("abcdefgh", sizes, strict=False)
    }
    names, nodes = list(sites), [node for site in sites.values() for node in site]
    spans = _priced(random, len(sizes), spans_of(random, len(sizes)))

    def link(a: int, b: int, price: int, delay: int) -> str:
        return f'between = ["{names[a]}", "{names[b]}"], price = {price}, delay = {delay}'

    links = [link(*ends, *tariff) for ends, tariff in spans.items()]
    for a, b in combinations(range(len(sizes)), 2) if is_routed else ():
        legs = {
            via: [spans.get((min(end, via), max(end, via))) for end in (a, b)] for via in range(len(sizes))
        }
        ways = [(one[0] + two[0], one[1] + two[1], via) for via, (one, two) in legs.items() if one and two]
        if ways and (a, b) not in spans:
            price, delay, via = min(ways)
            links.append(link(a, b, price, delay) + f', via = ["{names[via]}"]')
    for _ in range(random.randint(1, 4) if random.random() < _GAPS else 0):
        links.append(f"between = {json.dumps(random.sample(nodes, 2))}, absent = true")
    return "\n".join(
        [
            "lan = { price = 1, delay = 1 }",
            f"links = [{', '.join(f'{{ {link} }}' for link in links)}]",
            "[sites]",
            *(f"{name} = {json.dumps(members)}" for name, members in sites.items()),
            f"[domains]\nvendor = {json.dumps(_vendors(random, list(sites.values())))}\n",
        ]
    )


def _sizes(random: Random, most: int) -> list[int]:
    """Of 7 to `most` nodes. Most have a few uneven sites, and some many small or equal ones."""
    while True:
        kind = random.random()
        if kind < 0.52:
            sizes = random.choices([2, 3, 4, 5], [2, 4, 4, 2], k=random.randint(3, 5))
        elif kind < 0.78:
            sizes = random.choices([1, 2, 3, 4, 5, 6], [4, 4, 4, 3, 2, 0.5], k=random.randint(2, 7))
        else:
            sizes = [random.choice([2, 3, 3, 3, 4, 4, 5])] * random.choice([2, 3, 3, 4, 4, 5, 5, 6, 8])
        if 7 <= sum(sizes) <= most:
            return sizes


def _priced(random: Random, count: int, pairs: _Pairs) -> dict[tuple[int, int], tuple[int, int]]:
    """Each span's price and delay: by its length with some on radio, by a few tariffs, or all alike."""
    places, kind = [(random.random(), random.random()) for _ in range(count)], random.random()
    base, rate, radio = random.uniform(5, 12), random.uniform(8, 25), random.uniform(10, 30)
    tariffs, spans = [round(base * random.lognormvariate(0.5, 0.9)) + 2 for _ in range(4)], {}
    for a, b in pairs:
        length, is_radio = math.dist(places[a], places[b]), random.random() < 0.2
        spans[a, b] = round(base + rate * length + radio * is_radio), round(2 + 11 * length + 13 * is_radio)
        if kind > 0.7:
            spans[a, b] = (random.choice(tariffs), random.randint(2, 25)) if kind < 0.93 else (10, 5)
    return spans


def _vendors(random: Random, sites: list[list[str]]) -> list[list[str]]:
    """Most owners give no site two controllers from one vendor. The rest buy at random."""
    vendors = [list[str]() for _ in range(random.randint(4, 7))]
    for nodes in sites if random.random() < 0.65 else [[node] for site in sites for node in site]:
        for at, node in enumerate(nodes):
            if not at % len(vendors):
                turns = random.sample(vendors, len(vendors))
            turns[at % len(vendors)].append(node)
    return [vendor for vendor in vendors if vendor]


def _mesh(random: Random, count: int) -> _Pairs:
    return list(combinations(range(count), 2))


def _ring(random: Random, count: int) -> _Pairs:
    return sorted({*pairwise(range(count)), (0, count - 1)})


def _partial_mesh(random: Random, count: int) -> _Pairs:
    ring, density = _ring(random, count), random.uniform(0.3, 0.8)
    return [pair for pair in _mesh(random, count) if pair in ring or random.random() < density]


def _hubs(random: Random, count: int) -> _Pairs:
    return [pair for pair in _mesh(random, count) if pair[0] < 2]


def _chain(random: Random, count: int) -> _Pairs:
    """In half of them, the first site also has a link to every other."""
    has_hub = random.random() < 0.5
    return [(a, b) for a, b in _mesh(random, count) if b == a + 1 or (has_hub and not a)]


def _lan(random: Random, count: int) -> _Pairs:
    return []


_TOPOLOGIES = {_mesh: 30, _ring: 26, _hubs: 20, _partial_mesh: 12, _chain: 8, _lan: 1.5}
