"""Live runs of plans whose fault models cut links."""

from itertools import combinations

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.live import OriginPlan, run_plans
from testbed.networks.cuts import link, network, ring
from tests.live.planted import plant

ROLES = "role r1 = 1\nrole r2 = 1\nrole r3 = 1\n"
BOTH_WAYS = f"""protocol both-ways
{ROLES}on broadcast: send A to r1+r3, deliver
at r1+r3 on A from all: send A to r2, deliver
at r2 on A from all: send A to r1+r3, deliver
"""
ALONG_A_TREE = f"""protocol tree
{ROLES}on broadcast: send A to r1+r3, deliver
at r1 on A from all: send A to r2
at others on A from all: deliver
"""
RING = Problem.on_network(ring(), ["cut:1", "crash:0"])
STAYS_DOWN = """
from rbfoundry.live import actor
obey = actor.Actor.obey
async def checked(self, order):
    await obey(self, order)
    if isinstance(order, actor.orders.Broadcast) and self.links.blocked:
        self.machine.voting.log_faults(f"connected to {sorted(actor.ranks(self._connected()))}")
actor.Actor.obey = checked
"""
NO_CUTS_IN_DRILLS = """
from rbfoundry.live.drills import players
draw = players.draw_part
players.draw_part = lambda *arguments: draw(*arguments[:-1])
"""


def around_the_ring(source):
    return [OriginPlan((*RING.ranks[at:], *RING.ranks[:at]), source) for at in range(RING.n)]


@pytest.mark.parametrize("seed", range(4))
def test_a_right_plan_is_confirmed_while_a_link_is_really_down(tmp_path, monkeypatch, seed):
    plant(monkeypatch, STAYS_DOWN)
    result = run_plans(around_the_ring(BOTH_WAYS), RING, folder=tmp_path, blind=True, seed=seed)
    assert result.outcome == "confirmed", result.summary()
    (storm,) = result.storms
    ((node, other),) = storm.cut
    assert "cut link" in result.faults and f"cut [({node}, {other})]" in result.summary()
    left = ({(node + 1) % 4, (node - 1) % 4} - {other}).pop()
    assert f"connected to [{left}]" in (tmp_path / f"node-{node}.jsonl").read_text()


def test_the_drills_catch_a_plan_that_needs_a_link(tmp_path):
    result = run_plans(around_the_ring(ALONG_A_TREE), RING, folder=tmp_path, blind=True)
    assert (result.outcome, result.violation) == ("violated", "validity")
    assert "in drill" in result.reason and "cut [" in result.reason


def test_the_cut_connection_alone_catches_it_too(tmp_path, monkeypatch):
    plant(monkeypatch, NO_CUTS_IN_DRILLS)
    result = run_plans(around_the_ring(ALONG_A_TREE), RING, folder=tmp_path, blind=True)
    assert (result.outcome, result.violation) == ("violated", "validity")
    assert "in instance" in result.reason and result.storms[0].cut


def test_the_nodes_follow_a_trace_across_a_cut(tmp_path):
    result = run_plans(around_the_ring(ALONG_A_TREE), RING, folder=tmp_path)
    assert (result.outcome, result.checked) == ("violated", "failed")
    assert "steering" in result.faults and result.storms[0].cut


def test_a_lost_site_takes_its_routes_with_it(tmp_path):
    spans = (link(*ends) for ends in ("ab", "bc", "cd", "da"))
    text = network(dict.fromkeys("abcd", 1), *spans, link("a", "c", via=["b"]))
    problem = Problem.on_network(text, ["outage:1@site"])
    result = run_plans(around_the_ring(BOTH_WAYS)[2:3], problem, folder=tmp_path, proven=True)
    assert result.outcome == "confirmed", result.summary()
    assert [(storm.crashers, storm.cut) for storm in result.storms] == [([1], [(0, 2)])]


@pytest.mark.parametrize("seed", range(6))
def test_a_pair_that_was_partitioned_dials_no_dead_relay(tmp_path, seed):
    mesh = network(dict.fromkeys("abcde", 1), *(link(*ends) for ends in combinations("abcde", 2)))
    problem = Problem.on_network(mesh, ["cut:1,crash:1"])
    flood = "protocol flood\non broadcast: send A to all\non A from all: send A to all, deliver\n"
    result = run_plans([OriginPlan(problem.ranks, flood)], problem, folder=tmp_path, proven=True, seed=seed)
    assert result.outcome == "confirmed", result.summary()
