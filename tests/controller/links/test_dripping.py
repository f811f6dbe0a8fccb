"""A relay that lets only a trickle through is given up."""

from itertools import pairwise
from types import SimpleNamespace

import pytest

from rbfoundry.controller.router import Router
from rbfoundry.core.problem import Problem
from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, set_moods
from testbed.streams.designs import Design
from testbed.streams.world import World

SILENT = "protocol silent\non broadcast: send M to origin\nat origin on M from origin: deliver\n"


def wheel():
    """A ring of a to d round the hub e, which lies. Nothing is broadcast, so any plans will do."""
    ends = [*pairwise("abcda"), *(("e", name) for name in "abcd")]
    links = ", ".join(f'{{ between = ["{near}", "{far}"], price = 1, delay = 1 }}' for near, far in ends)
    sites = "\n".join(f'site-{name} = ["{name}"]' for name in "abcde")
    text = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{links}]\n[sites]\n{sites}"
    problem, world = Problem.on_network(text, ["byzantine:1"]), World()
    plans = tuple((origin.ranks, SILENT) for origin in problem.origins())
    placements = tuple((name, "") for name in "abcde")
    world.design = Design(5, problem.faults, network=problem.network, plans=plans, placements=placements)
    world.certify("abcde")
    world.start("abcde")
    world.run(A_WHILE)
    assert {*world["a"].health().states.values()} == {"up"}
    world.corrupt("e")
    set_moods(world, lies.mute)
    return world


@pytest.mark.parametrize("restarted", ["a", "abcd"])
async def test_a_dripping_relay_is_given_up_though_the_neighbours_have_restarted_too(restarted, monkeypatch):
    """The real router of a watches a simulated group, in which no whole frame crosses the hub."""
    world = wheel()
    world.drop(lambda sender, receiver, _: {sender, receiver} in ({*"ac"}, {*"bd"}))
    world.restart(restarted)
    world.run(A_WHILE)
    assert world["a"].reach == {*"bd"}
    monkeypatch.setattr("rbfoundry.controller.router.time", SimpleNamespace(monotonic=lambda: world.now))
    far, given_up, deadline = world["c"].key.public, [], world.now + 30 * A_WHILE

    async def a_heartbeat():
        world.run(world.limits.timing.heartbeat)

    closed = SimpleNamespace(wait=a_heartbeat, is_set=lambda: given_up or world.now > deadline)
    channel = SimpleNamespace(peer="c", closed=closed, was_dialled=False, close=lambda: given_up.append(far))
    await Router(world["a"].machine, world["a"].key, world.limits, {far: channel}, None, None).keep(far)
    assert given_up
