"""No timer puts a new key's lines before the old key's, while their holder is in reach or must return."""

import pytest

from rbfoundry.controller.machine import health
from testbed.controller.network import Throttle
from testbed.controller.world import World


def a_refills(rate, **settings):
    """On an empty folder, a holds the line of b's new key, and is fetching those of the old one."""
    world = World.running("pair", **settings)
    lines = world.send("b", 20, 50_000, confirm=True)
    world.change(roster=["a", "b2"])
    world.rest()
    lines += world.send("b2", gap=5)
    world.lose_folder("a")
    world.throttle(["b2"], "a", Throttle(rate))
    world.start("a")
    lanes = world["a"].machine.context.lanes
    world.run_until(lambda: 4 in lanes and lanes[4].tasks)
    return world, lines


@pytest.mark.parametrize("restarts", [False, True])
def test_a_long_cut_does_not_reverse_the_keys_at_a_member_that_has_lost_its_folder(restarts):
    world, lines = a_refills(100_000)
    world.cut("a")
    if restarts:
        world.crash("a")
        world.start("a")
    world.run(100)
    assert health.AWAITED + "b" in world["a"].health().warnings
    world.rest()
    assert world.got("a")[-len(lines) :] == lines


def test_the_operator_can_end_that_wait():
    world, lines = a_refills(100_000)
    world.crash(["b2"])
    world.run(100)
    assert world.got("a").count(lines[-1]) == 1
    world["a"].machine.attest()
    world["a"].wake()
    world.run(30)
    assert world.got("a").count(lines[-1]) == 2


def test_a_slow_holder_of_a_long_history_does_not_reverse_the_keys():
    world, lines = a_refills(8000, share=100_000)
    world.run(300)
    world.rest()
    assert world.got("a")[-len(lines) :] == lines


@pytest.mark.parametrize("after", [0.5, 2, 4, 6])
@pytest.mark.parametrize("close", [False, True])
def test_a_restart_while_it_catches_up_does_not_reverse_the_keys(close, after):
    world = World.running("pair")
    lines = world.send("a", size=1_000_000) + world.send("a")
    world.change(roster=["a2", "b"])
    world.rest()
    lines += world.send("a2")
    world.change(close=close)
    world.rest()
    world.lose_folder("b")
    world.throttle(["a2"], "b", Throttle(125_000))
    world.start("b")
    world.run(after)
    world.stop("b")
    world.start("b")
    world.run(30)
    world.rest()
    assert world.got("b")[-3:] == lines


def a_refills_its_own_lanes(urgent):
    world = World.running("pair")
    lines = world.send("a", 20, 50_000, confirm=True, urgent=urgent)
    world.change(roster=["a2", "b"])
    world.rest()
    lines += world.send("a2", gap=5, urgent=urgent)
    world.lose_folder("a2")
    world.throttle(["b"], ["a2"], Throttle(100_000))
    world.start(["a2"])
    lanes = world["a2"].machine.context.lanes
    world.run_until(lambda: 4 + urgent in lanes and lanes[4 + urgent].tasks)
    world.cut(["a2"])
    world.run(100)
    return world, lines


@pytest.mark.parametrize("urgent", [False, True])
def test_a_long_cut_does_not_reverse_a_members_own_keys(urgent):
    world, lines = a_refills_its_own_lanes(urgent)
    world.rest()
    assert world.got("a2")[-len(lines) :] == lines


def test_that_wait_holds_up_no_new_alarm():
    world, _ = a_refills_its_own_lanes(urgent=True)
    [alarm] = world.send("a2", gap=1, urgent=True)
    assert world.got("a2")[-1] == alarm
