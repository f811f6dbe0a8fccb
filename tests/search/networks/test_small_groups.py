"""A small group whose origin is an end of one of the few links between its sites."""

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.solving import solve

NETWORK = """lan = { price = 1, delay = 1 }
links = [
  { between = ["a1", "b1"], price = 90, delay = 50 },
  { between = ["a1", "b2"], price = 12, delay = 9 },
]
[sites]
a = ["a1"]
b = ["b1", "b2", "b3", "b4", "b5", "b6"]
"""
KNOWN = 113
"""The price that release 0.7.0 reaches."""


@pytest.mark.parametrize("origin", ["b2", "b3"])
def test_every_search_comes_near_the_price_of_an_earlier_release(origin):
    """From `b2` the origin must send again after an answer. A lost site leaves one correct node."""
    problem = Problem.on_network(NETWORK, ["outage:1@site"]).from_origin(origin)
    for seed in range(20):
        finds = [found for harvest in solve(problem, Limits(), seed) for found in harvest.found]
        assert finds[-1].charges.price <= 1.05 * KNOWN
