"""Waits of a start and of a change: they end where they may, and health says whom they are for."""

from rbfoundry.controller.machine.health import TAKING
from testbed.controller import hardship, relapses
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.test_starts import by_version, fate, restart


def test_a_new_member_that_has_met_a_peer_sends_alone_though_its_first_start_was_cut_short():
    world = World()
    world.certify("two-crashes-3", "abc")
    for label in "ab":
        world[label].start(gives_position=False)
    world.run(1)
    world.crash("b")
    restart(world, "a")
    assert fate(world, *world.send("a", gap=5)) == "accepted"
    assert relapses.simulate(630000514)


def test_a_start_whose_clock_went_back_takes_the_time_of_members_that_join_later():
    world = World.running("pair")
    world.run(60)
    world.cut("a")
    restart(world, "a")
    [lone] = world.send("a")
    world.lose_folder("a")
    for label in "ab":
        world[label].clock_error = -3600
    restart(world, "b")
    world.mend()
    world.start("a")
    world.run(5)
    world.change("crash-4", "abcd")
    world.run(5)
    [later] = world.send("a", confirm=True, gap=5)
    assert (by_version(world, "a"), fate(world, later)) == ([lone, later], "confirmed")
    assert hardship.simulate(910002292)


def test_health_names_a_removed_member_whose_slow_handover_keeps_the_others_behind():
    world = World.running("crash-4")
    world.cut("d")
    lines = world.send("d", 4, 1_000_000)
    world.throttle("d", "abc", Throttle(100_000))
    world.change("crash-3", "abc")
    world.mend()
    world.run(15)
    assert world.shows("b", "a") == "behind"
    assert TAKING + "d" in world["a"].machine.health().warnings
    world.run_until(world.all_are_up, 300, step=1)
    world.run(5)
    assert (world.got("a"), world["a"].machine.health().warnings) == (lines, [])
