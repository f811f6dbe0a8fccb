"""Draws the networks of routed.py with regions: units that name sites, and so take their routes."""

import json
import tomllib

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from testbed.networks import routed

TERMS = {"outage:1@zone": 8, "crash:1@zone": 4, "byzantine:1@zone": 3, "outage:2@zone": 1}  # with weights


def network_text(rng, n):
    """A unit names a site, lists that site's nodes in its place, or has some of each. Units may overlap."""
    text = routed.network_text(rng, n)
    sites = tomllib.loads(text)["sites"]
    nodes = [node for members in sites.values() for node in members]
    units = [members if members and rng.random() < 0.25 else [site] for site, members in sites.items()]
    for unit in units:
        unit += [rng.choice([*sites, *nodes])] if rng.random() < 0.25 else []
    return f"{text}zone = {json.dumps(units)}\n"


def fault_models(rng):
    first, *others = routed.fault_models(rng)
    (term,) = rng.choices(list(TERMS), list(TERMS.values()))
    return [f"{term},{first}" if rng.random() < 0.25 else term + ",uniform" * (rng.random() < 0.2), *others]


def draw_problem(rng, n):
    """One that is good input, and in which a region takes some route, in random ranks."""
    n = max(n, 3)
    while True:
        try:
            problem = Problem.on_network(network_text(rng, n), fault_models(rng))
        except InputError:
            continue
        if problem.network.regions and problem.adversary.cuts_links:
            return problem.ranked(rng.sample(problem.ranks, n))
