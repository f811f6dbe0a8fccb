"""Lays out a network's sites on a circle, with one plan's messages on the links. A template draws it."""

import math
from itertools import combinations
from typing import NamedTuple

from rbfoundry.core.pairs import between
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ranks
from rbfoundry.explain.plans import Flow, flows
from rbfoundry.explain.site_titles import titles_in
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import traffic

WIDTH, BOX, LINE = 560, 116, 15
"""Of the drawing, of a site's box and of a line in that."""


class Site(NamedTuple):
    """`x` and `y` are the middle of its box."""

    name: str
    x: float
    y: float
    nodes: list[str]
    height: int


class Edge(NamedTuple):
    """`flow` is None where there is a link that the plan does not use. Its label stands at `x` and `y`."""

    one: Site
    other: Site
    flow: Flow | None
    via: list[str]
    x: float
    y: float


class Map(NamedTuple):
    """`sends` has the nodes to which each node sends, in a broadcast from the `origin` without faults."""

    origin: str
    sites: list[Site]
    edges: list[Edge]
    sends: dict[str, list[str]]
    height: int
    width: int = WIDTH
    box: int = BOX
    line: int = LINE


def site_map(source: str, ranked: Problem) -> Map:
    network, sites, titles = ranked.network, dict[str, Site](), titles_in(ranked.network_text)
    count, heights = (
        len(network.sites),
        [LINE * nodes.bit_count() + LINE + 12 for nodes in network.sites.values()],
    )
    rise = 0 if count < 3 else (max(heights) + 16) * max(1.0, count / 4)
    for number, (name, members) in enumerate(network.sites.items()):
        angle = math.pi + 2 * math.pi * number / count
        x = WIDTH / 2 + (count > 1) * (WIDTH - BOX - 4) / 2 * math.cos(angle)
        y = rise + max(heights) / 2 + 2 + rise * math.sin(angle)
        nodes = sorted(network.names(members))
        sites[name] = Site(titles.get(name, name), round(x, 1), round(y, 1), nodes, heights[number])
    by_sites, edges = {frozenset(flow.sites): flow for flow in flows(source, ranked)}, []
    for pair in combinations(sites, 2):
        (one, other), ends = map(sites.__getitem__, pair), [network.sites[name] for name in pair]
        if any(network.links[i][j] for i in ranks(ends[0]) for j in ranks(ends[1])):
            share = 0.58 if count > 3 else 0.5  # Off the middle, where the links of opposite sites cross.
            x, y = (round(share * a + (1 - share) * b, 1) for a, b in ((one.x, other.x), (one.y, other.y)))
            via = [
                titles.get(site, site) for site, pairs in network.transits.items() if pairs & between(*ends)
            ]
            edges.append(Edge(one, other, by_sites.get(frozenset(pair)), via, x, y))
    sends = {node: list[str]() for site in sites.values() for node in site.nodes}
    for sender, receiver in traffic(parse(source, ranked.adversary)):
        sends[network.nodes[sender]].append(network.nodes[receiver])
    return Map(ranked.ranks[0], [*sites.values()], edges, sends, round(2 * rise) + max(heights) + 4)
