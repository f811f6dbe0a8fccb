"""A unit that names a site takes the site's routes with it, and one that lists only nodes does not."""

import pytest

from rbfoundry.recheck import recheck_plan

ROUTED = """lan = { price = 1, delay = 1 }
links = [
  { between = ["west", "hub"], price = 10, delay = 5 },
  { between = ["east", "hub"], price = 10, delay = 5 },
  { between = ["west", "east"], price = 20, delay = 10, via = ["hub"] },
]
[sites]
west = ["w"]
east = ["e"]
hub = %s
[domains]
zone = [["west"], ["east"], %s]
"""
FLOOD = "protocol flood\non broadcast: send A to all\non A from all: send A to all, deliver\n"


@pytest.mark.parametrize("kind", ["outage", "crash"])
@pytest.mark.parametrize(
    ("at_hub", "unit", "outcome"),
    [
        (["h"], ["hub"], "failed"),
        (["h"], ["h"], "verified"),
        (["h"], ["h", "hub"], "failed"),
        ([], ["hub"], "failed"),
        ([], ["w"], "verified"),
    ],
)
def test_a_flood_fails_only_if_a_unit_names_the_hub(kind, at_hub, unit, outcome):
    said = recheck_plan(FLOOD, ROUTED % (at_hub, unit), (f"{kind}:1@zone",), ("w", "e", *at_hub))
    assert said.outcome == outcome
