"""Cut links and routed paths in inventories and rollouts."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem
from rbfoundry.fleet.inventory.cells import Unreadable
from rbfoundry.fleet.inventory.kinds import failure_kind
from rbfoundry.fleet.rollout.installed import misfits
from rbfoundry.fleet.status.objections import _heard, against_next
from rbfoundry.fleet.status.survey import Survey
from testbed.certificates import Operator
from tests.controller.links.ends import CuttingRig
from tests.controller.runtime.rig import until
from tests.fleet.devices import answer, judged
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


HUB = """lan = { price = 1, delay = 1 }
links = [
  { between = ["west", "hub"], price = 10, delay = 5, circuits = 2 },
  { between = ["east", "hub"], price = 10, delay = 5 },
  { between = ["west", "east"], price = 20, delay = 10, via = ["hub"] },
]
[sites]
west = ["a", "b"]
hub = ["c"]
east = ["d", "e"]
"""


def signed_for(text, *faults):
    network, operator = parse_network(text), Operator()
    operator.certify(network.nodes, faults, network=network)
    return operator


@pytest.mark.parametrize(
    ("fault", "old", "new", "why"),
    [
        ("outage:1@site", ', via = ["hub"]', "", "pass through other sites"),
        ("crash:1", ', via = ["hub"]', "", "pass through other sites"),
        ("crash:1,cut:1", "circuits = 2", "circuits = 1", "circuits"),
        ("crash:1,cut:1", "circuits = 2", "circuits = 3", "circuits"),
    ],
)
def test_a_changed_route_or_circuit_is_a_new_epoch(fault, old, new, why):
    for before, after in permutations([HUB, HUB.replace(old, new)]):
        certificate = signed_for(before, fault).chain.latest
        assert not list(misfits(Problem.on_network(before, [fault]), certificate))
        assert why in "".join(misfits(Problem.on_network(after, [fault]), certificate))


def test_a_site_cannot_be_lost_if_only_a_model_that_spares_its_routes_has_room_for_it():
    assert "hub" in judged(signed_for(HUB, "outage:1@site", "crash:2"), "a").exposed_sites
    assert (
        "hub"
        not in judged(
            signed_for(HUB.replace(', via = ["hub"]', ""), "outage:1@site", "crash:2"), "a"
        ).exposed_sites
    )


@pytest.mark.parametrize(
    ("faults", "relayed", "down", "expected"),
    [
        (["cut:1", "crash:1"], "", "", ("ok", 1)),
        (["cut:1", "crash:1"], "b", "", ("no margin", 0)),
        (["cut:1", "crash:1"], "b", "c", ("outside model", -1)),
        (["cut:1,crash:1"], "b", "", ("degraded", 1)),
    ],
)
def test_a_cut_link_uses_up_margin_though_the_members_go_round_it(faults, relayed, down, expected):
    operator = signed_for(RING, *faults)
    usual = answer(operator, "a", down)
    status = judged(operator, down, a=usual._replace(report=replace(usual.report, relayed=list(relayed))))
    assert (status.verdict, status.margin) == expected
    assert ("the link between a and b is down" in status.problems) == bool(relayed)


@pytest.mark.parametrize(
    ("faults", "relayed", "replaced", "is_blocked"),
    [
        (["cut:1", "crash:1"], "b", "c", True),
        (["cut:1", "crash:1"], "b", "a", False),
        (["cut:1", "crash:1"], "", "c", False),
        (["cut:1,crash:1"], "b", "c", False),
    ],
)
def test_no_key_is_replaced_while_a_cut_link_has_used_up_the_margin(faults, relayed, replaced, is_blocked):
    operator = signed_for(RING, *faults)
    survey = Survey(before := operator.group)
    for name in "abc":
        usual = answer(operator, name)
        survey.take(name, usual._replace(report=replace(usual.report, relayed=list(relayed * (name == "a")))))
    old, new = operator.keys(replaced), operator.replace_key(replaced)
    operator.certify("abc", faults, network=parse_network(RING), gone=(old.public,))
    why = against_next(_heard(survey), operator.group, [new], before, needs_all_up=False)
    assert ("while the link between a and b is down" in why, bool(why)) == (is_blocked, is_blocked)


async def test_running_members_report_the_link_that_they_go_round(tmp_path):
    def relayed():
        return {
            "".join(sorted(name + peer))
            for name, node in rig.nodes.items()
            for peer in node.links.report().relayed
        }

    async with CuttingRig(tmp_path, silently=False) as rig:
        await until(lambda: rig.relays("a", "b") == "")
        assert "ab" not in relayed()
        rig.cut_link("a", "b")
        await until(lambda: "ab" in relayed())
        rig.down = set()
        await until(lambda: "ab" not in relayed())
