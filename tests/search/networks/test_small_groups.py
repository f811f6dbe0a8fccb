"""Groups whose cheapest plans need a second signal from the origin."""

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.solving import solve
from testbed.networks.topologies import link, network_text
from tests.search.on_networks import assert_proven, searching, until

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


@pytest.mark.parametrize(
    ("fault", "origin", "prices", "known"),
    [
        ("outage:1@site,uniform", "d1", {"ab": 10, "ac": 20, "ad": 19, "bc": 19, "bd": 18}, 149),
        ("byzantine:1,crash:1", "b1", {"ab": 16, "bc": 15, "cd": 37, "ad": 22}, 461),
    ],
)
def test_an_origin_in_a_site_of_two_passes_on_what_it_hears_as_in_release_0_7_0(fault, origin, prices, known):
    links = [link(*map("abcd".index, ends), price, 5) for ends, price in prices.items()]
    sizes = [5, 3, 2, 2] if origin == "d1" else [5, 2, 3, 2]
    problem = Problem.on_network(network_text(sizes, links), [fault]).from_origin(origin)
    found = until(searching(problem), lambda found: found and found[-1].charges.price <= known, 6000)
    assert_proven(problem, found[-1])
