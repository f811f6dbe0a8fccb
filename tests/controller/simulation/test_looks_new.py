"""A new group must send, although a lost folder beside members that never met it looks just the same."""

import pytest

from testbed.controller.designs import DESIGNS, EAGER, Design
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.test_starts import by_version, fate, restart


@pytest.fixture(autouse=True)
def larger_groups(monkeypatch):
    for n, f in (5, 2), (7, 3):
        monkeypatch.setitem(DESIGNS, f"{f}-of-{n}", Design(n, (EAGER,), (f"crash:{f}",)))


@pytest.mark.parametrize("restart_after", [None, 1, 10])
@pytest.mark.parametrize(("design", "running"), [("3-of-7", "abcd"), ("two-liars-7", "abcde")])
def test_a_bare_quorum_of_a_new_group_delivers_without_first_start(design, running, restart_after):
    world = World()
    world.certify(design, "abcdefg")
    for label in running:
        world[label].start(gives_position=False)
    if restart_after:
        world.run(restart_after)
        restart(world, "ab")
    lines = world.send("a", gap=5)
    assert all(world.got(label, kind="delivery") == lines for label in running)


def test_a_lost_folder_that_passes_for_new_outranks_its_past_though_its_clock_went_back():
    world = World()
    world.certify("2-of-5", "abcde")
    world.start("abc")
    lines = world.send("a", gap=10, confirm=True)
    world.cut("c")
    for label in "ab":
        world.lose_folder(label)
    world["a"].clock_error = -3600
    world.start("bdea")
    lines += world.send("a", gap=30)
    world.rest()
    assert all(by_version(world, label) == lines for label in "abcde")


def test_a_lost_folder_does_not_pass_for_new_beside_a_peer_that_has_met_it():
    world = World.running("crash-3")
    world.cut("b")
    world.lose_folder("a")
    for _ in range(3):  # these claims take the place of the lost folder's
        world.hold("c", "a")
        world.start("a")
        world.run(1)
        world.crash("a")
    world.mend("c", "a")
    world.start("a")
    assert fate(world, *world.send("a", gap=30)) == "waits"


def test_a_false_first_start_that_has_met_nobody_confirms_nothing_beside_its_past():
    world = World.running("pair")
    world.send("a", 3, confirm=True)
    world.cut("a")
    world.lose_folder("a")
    world["a"].start(gives_position=False, first_start=True)
    [line] = world.send("a", confirm=True, gap=5)
    world.rest()
    assert fate(world, line) == "failed"


def test_a_new_member_that_stops_before_it_has_caught_up_still_looks_new():
    world = World()
    world.certify("crash-3", "abc")
    world.start("bc")
    world.send("b", size=50_000, gap=5)
    world.throttle("bc", "a", Throttle(10_000))
    world["a"].start(gives_position=False)
    world.run_until(lambda: world["a"].machine.settling.is_settled)
    world.crash("c")
    world.network.lift_throttles()
    restart(world, "a")
    assert world.send("a", gap=10) == world.got("b", "a")


def test_a_member_that_a_late_peer_shows_to_be_on_an_old_folder_is_recovering_again():
    world = World.running("three-crashes-4")
    image = world["a"].backup()
    world.cut("c")
    world.send("a")
    world.crash("d")
    world.lose_folder("a", image)
    world.cut("b")
    world.mend("a", "c")
    world.start("a")
    world.run(5)
    assert world.shows("c", "a") == "up"
    world.mend()
    world.run(5)
    assert [world.shows(label, "a") for label in "abc"] == ["recovering"] * 3
    world.rest()
