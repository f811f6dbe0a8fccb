"""Lays out a network's sites on a circle, with one plan's messages on the links. A template draws it."""

import math
from itertools import combinations
from typing import NamedTuple

from rbfoundry.api import Plan
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ranks
from rbfoundry.explain.plans import Flow

WIDTH, HEIGHT, _MARGIN = 480, 320, 44


class Site(NamedTuple):
    name: str
    x: float
    y: float
    nodes: list[str]
    has_origin: bool


class Edge(NamedTuple):
    """`flow` is None where there is a link that the plan does not use. Its label stands at `x` and `y`."""

    one: Site
    other: Site
    flow: Flow | None
    x: float
    y: float


class Map(NamedTuple):
    sites: list[Site]
    edges: list[Edge]
    width: int = WIDTH
    height: int = HEIGHT


def site_map(plan: Plan, problem: Problem, flows: list[Flow]) -> Map:
    network, sites = problem.network, list[Site]()
    for number, (name, members) in enumerate(network.sites.items()):
        angle, reach = math.pi + 2 * math.pi * number / len(network.sites), len(network.sites) > 1
        x = WIDTH / 2 + reach * (WIDTH / 2 - _MARGIN) * math.cos(angle)
        y = HEIGHT / 2 + reach * (HEIGHT / 2 - _MARGIN) * math.sin(angle)
        nodes = network.names(members)
        sites.append(Site(name, round(x, 1), round(y, 1), nodes, plan.origin in nodes))
    by_sites, edges = {frozenset(flow.sites): flow for flow in flows}, []
    for one, other in combinations(sites, 2):
        ends = ranks(network.sites[one.name]), ranks(network.sites[other.name])
        if any(network.links[i][j] for i in ends[0] for j in ends[1]):
            # Off the middle, where the links of opposite sites cross.
            x, y = (round(0.58 * a + 0.42 * b, 1) for a, b in ((one.x, other.x), (one.y, other.y)))
            edges.append(Edge(one, other, by_sites.get(frozenset((one.name, other.name))), x, y))
    return Map(sites, edges)
