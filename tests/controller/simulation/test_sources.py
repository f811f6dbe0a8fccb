"""Whom a member that lags fetches from, how long it waits for them, and what its program may then lack."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller.world import World
from tests.controller.simulation.situations import is_a, liar_in, short
from tests.controller.simulation.test_catching_up import gets_all, gets_the_last, lagging, slow_down


def lagging_in_files(keepers, origins="a", files=4):
    return lagging(keepers=keepers, lines=files, size=1_000_000, origins=origins)


def trickler(world, label):
    manners = liar_in(world, label, quiet=False).manners
    manners.piece_bytes, manners.piece_seconds = 2000, 1


def test_a_member_that_starts_asks_the_origin_before_silent_peers():
    world = World.running("liar-4")
    world.stop("c")
    lines = world.send("b", 100, 600)
    world.run(4)
    world.hold("ad", "c", trap=is_a(wire.Batch))
    gets_all(world, lines, 1)


@pytest.mark.parametrize("silent", "ad")
def test_a_quick_source_is_not_left_for_a_silent_one_whose_stall_has_faded(silent):
    world, lines = World.running("liar-4"), []
    liar = liar_in(world, silent, quiet=False)
    liar.manners.serves = liar.manners.refuses = ()
    for _ in range(3):
        world.cut("c")
        lines += world.send("b", 100, 600)
        world.mend()
        world.run(1.5)
        assert world.got("c") == lines
        world.run(200)


def test_a_liar_that_alone_has_old_files_and_trickles_them_is_given_up_as_soon_as_any():
    world, lines = lagging_in_files("", origins="ab")
    trickler(world, "d")
    world.start("c")
    world.run_until(lambda: {lines[3], lines[7]} <= set(world.got("c")), 15, step=0.1)
    gets_the_last(world, lines, 0)


def test_a_holder_whose_link_keeps_breaking_holds_up_no_later_file():
    world, lines = lagging(lines=4, size=300_000)
    slow_down(world, "d", 80_000)
    world.every(8, lambda: world.reset("c", "d"))
    world.start("c")
    gets_the_last(world, lines, 60)


@pytest.mark.parametrize("liar", "bd")
def test_a_holder_is_not_charged_while_the_member_asks_a_liar_for_a_file(liar):
    world, lines = lagging_in_files("bd")
    trickler(world, liar)
    gets_all(world, lines, 2000)


@pytest.mark.parametrize("keepers", ["d", "bd"])
@pytest.mark.parametrize("fault", ["reset", "pause"])
def test_a_holder_is_not_given_up_for_a_fault_in_the_middle_of_a_file(keepers, fault):
    world, lines = lagging_in_files(keepers)
    slow_down(world, keepers, 80_000)
    world.start("c")
    world.run(25)
    if fault == "reset":
        world.reset("c", "d")
    else:
        world.hold("abd", "c")
        world.hold("c")
        world.run(20)
        world.mend()
    gets_all(world, lines, 2000)


def test_a_holder_is_not_charged_for_what_the_others_prune_while_the_member_is_paused():
    world, lines = lagging(lines=300, size=2000)
    slow_down(world, "d", 150_000)
    world.start("c")
    world.run_until(lambda: world.got("c"))
    world.hold("abd", "c")
    world.hold("c")
    world.network.lift_throttles()
    lines += world.send("a", 1500, 2000)
    slow_down(world, "d", 150_000)
    world.mend()
    gets_all(world, lines)


def test_wrong_bytes_from_a_link_that_keeps_being_reset_spoil_no_file():
    world, lines = lagging_in_files("bd")
    liar_in(world, "b", quiet=False).manners.spoils = True
    slow_down(world, "bd", 130_000)
    world.every(2, lambda: world.reset("c", "b"))
    gets_all(world, lines, 2000)


def test_peers_that_have_pruned_a_file_cost_none_of_the_bytes_that_have_come():
    world, lines = lagging("two-crashes-5", lines=4, size=1_000_000)
    slow_down(world, "d", 130_000)
    world.every(3, lambda: world.reset("c", "d"))
    gets_all(world, lines, 2000)


def test_a_holder_that_answers_a_moment_late_is_not_passed_over():
    world, lines = lagging("crash-3", keepers="b", lines=200, size=0)
    world.network.route("b", "c").latency = 0.1
    gets_all(world, lines)


def test_the_only_holder_is_waited_for_though_it_comes_late_and_over_a_long_path():
    world, lines = lagging(lines=50, size=2000)
    world.cut("c", "d")
    world.start("c")
    world.run(2.4)
    world.mend()
    world.run(0.02)
    routes = world.network.route("c", "d"), world.network.route("d", "c")
    for latency, seconds in (1.5, 5), (0.001, 0):
        for route in routes:
            route.latency = latency
        world.run(seconds)
    gets_all(world, lines)


def test_a_program_that_begins_to_read_a_moment_late_loses_nothing_that_was_just_fetched():
    world = short("crash-3", keepers="ab", share=20_000)
    lines = world.send("a")
    world.stop("c")
    lines += world.send("a", 199)
    world["c"].program.paused = True
    world.start("c")
    world.run(0.2)
    world.rest()
    assert (world.got("c"), world.missed("c")) == (lines, [])


def test_a_member_that_had_no_room_for_the_votes_of_many_slots_does_not_wait_for_them():
    world = World.running("liar-4")
    world.stop("d")
    world["d"].limits = Limits(slots=32, vote_bytes=1)
    for label in "abc":
        world.network.route("d", label).latency = 0.02
    world.start("d")
    world.run(0.5)
    lines = world.send("a", 8, gap=0.006)
    assert len(world.record.lane(("a", False))) == 8
    world.run_until(lambda: world.got("d") == lines, 0.2)
