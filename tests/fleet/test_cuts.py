"""Cut links and routed paths in inventories and rollouts."""

import pytest

from rbfoundry.fleet.cells import Unreadable
from rbfoundry.fleet.kinds import failure_kind
from tests.fleet.inventories import lines, read

RING = """lan = { price = 1, delay = 1 }
links = [
  { between = ["north", "east"], price = 10, delay = 5 },
  { between = ["east", "west"], price = 10, delay = 5 },
  { between = ["west", "north"], price = 10, delay = 5 },
]
[sites]
north = ["a"]
east = ["b"]
west = ["c"]
"""


@pytest.mark.parametrize(
    ("cell", "models"),
    [
        ("cut:1", "crash:0,cut:1"),
        ("Crash:1, cut: 2", "crash:1,cut:2"),
        ("outage:1@site or cut:1", "outage:1@site or cut:1"),
        ("one cut fibre", "crash:0,cut:1"),
        ("1 liar and 2 link cuts", "byzantine:1,cut:2"),
        ("2 crashes or 1 liar, or 1 cut fiber", "byzantine:1 or crash:2 or cut:1"),
        ("1 crash uniform plus 1 cut circuit", "crash:1,cut:1,uniform"),
    ],
)
def test_cuts_are_a_failure_kind(cell, models):
    assert " or ".join(failure_kind(cell).models) == models


@pytest.mark.parametrize(
    "cell",
    [
        "cut fibre",
        "cut:1@site",
        "crash and 1 cut fibre",
        "1 outage and 1 cut fibre",
        "2 crashes or 1 liar and 1 cut fibre",
        "2 crashes and 1 liar or 1 cut fibre",
        "1 cut fibre and 1 cut link",
    ],
)
def test_unclear_cuts_are_asked_about(cell):
    with pytest.raises(Unreadable):
        failure_kind(cell)


def test_a_power_cut_is_still_a_crash():
    assert failure_kind("power cut: 2").counts == (("crash", 2),)


def test_a_cut_needs_a_network_that_can_bear_it(tmp_path):
    (tmp_path / "ring.toml").write_text(RING)
    rows = "Plain,3,cut:1,30,", "One,3,cut:1,30,ring.toml", "Two,3,2 cut fibres,30,ring.toml"
    plain, one, two = read(tmp_path, lines("Group,Size,Kind,Budget,Network file", *rows)).groups
    assert "needs a network file" in plain.problem
    assert (one.problem, one.impossible, one.network.adversary.cuts_links) == (None, None, True)
    assert two.problem is None and two.impossible
