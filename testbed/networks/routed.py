"""Draws small networks with spans, routes and spare circuits, and fault models that cut them."""

import json
from itertools import combinations, pairwise, permutations

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem

TERMS = {  # each with its weight
    **{"cut:1": 10, "cut:2": 2, "outage:1@site": 5, "crash:1@site": 2, "outage:2@site": 0.5},
    **{"byzantine:1": 4, "byzantine:1@site": 2, "crash:1": 2, "crash:0": 1, "outage:1@vendor": 1},
}


def network_text(rng, n):
    """Every two nodes have a link. A hub may have no nodes, and some pairs have a span of their own."""
    count = rng.choice([n, rng.randint(min(n, 3), n)])
    homes = [*range(count), *rng.choices(range(count), k=n - count)]
    sites = {
        name: [f"{name}{i + 1}" for i in range(homes.count(at))] for at, name in enumerate("abcdefgh"[:count])
    }
    peopled, nodes = list(sites), [node for members in sites.values() for node in members]
    sites |= {"hub": []} if rng.random() < 0.3 else {}
    density = rng.choice([0.3, 0.6, 0.9])
    spans = {frozenset(ends) for ends in combinations(sites, 2) if rng.random() < density}
    ring = rng.sample(list(sites), len(sites))
    spans |= {frozenset(ends) for ends in pairwise([*ring, ring[0]][: len(ring) + (rng.random() < 0.8)])}
    entries = [_entry(rng, ends, circuits=rng.choice([1, 1, 1, 2])) for ends in sorted(map(sorted, spans))]
    for ends in combinations(peopled, 2):
        if frozenset(ends) not in spans:
            entries.append(_entry(rng, ends, via=_way(rng, sites, spans, *ends)))
    for node, other in (rng.sample(nodes, 2) for _ in range(rng.choice([0, 0, 1, 2]))):
        way = node[0] != other[0] and rng.random() < 0.4 and _way(rng, sites, spans, node[0], other[0])
        entries.append(_entry(rng, (node, other), **({} if node[0] == other[0] else {"via": way or []})))
    vendors = [nodes[::2], nodes[1::2]]
    listed = "".join(f"{site} = {json.dumps(members)}\n" for site, members in sites.items())
    return (
        f"lan = {{ price = 1, delay = 1 }}\nlinks = [\n{''.join(entries)}]\n"
        f"[sites]\n{listed}[domains]\nvendor = {json.dumps(vendors)}\n"
    )


def _entry(rng, ends, **more):
    fields = {
        "between": list(ends),
        "price": rng.choice([3, 10, 25]),
        "delay": rng.choice([2, 5, 13]),
        **more,
    }
    return "  { " + ", ".join(f"{name} = {json.dumps(value)}" for name, value in fields.items()) + " },\n"


def _way(rng, sites, spans, first, last):
    """The sites that one of the shortest routes passes through, or none if there is no route."""
    others = [site for site in sites if site not in (first, last)]
    for length in range(1, len(others) + 1):
        ways = permutations(others, length)
        if ways := [via for via in ways if spans >= set(map(frozenset, pairwise([first, *via, last])))]:
            return list(rng.choice(ways))
    return []


def fault_models(rng):
    return [
        ",".join(rng.choices(list(TERMS), list(TERMS.values()), k=rng.choice([1, 1, 2])))
        + ",uniform" * (rng.random() < 0.2)
        for _ in range(rng.choice([1, 2, 2]))
    ]


def draw_problem(rng, n):
    """One that is good input and cuts some link, in random ranks. It has three nodes at least."""
    n = max(n, 3)
    while True:
        try:
            problem = Problem.on_network(network_text(rng, n), fault_models(rng))
        except InputError:
            continue
        if problem.adversary.cuts_links:
            return problem.ranked(rng.sample(problem.ranks, n))
