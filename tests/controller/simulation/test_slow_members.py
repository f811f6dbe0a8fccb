"""Members whose turns are slow, and links that stall, cost time but do not make a group fall behind."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine import wire
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import delay, liar_in, rounds

MIB = 1 << 20


def slow_down(world, labels, seconds):
    for label in labels:
        world[label].sync_seconds = seconds


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
def test_members_with_five_turns_a_second_keep_up_with_a_megabyte_a_second(design):
    world = World.running(design)
    slow_down(world, world.roster, 0.2)
    for _ in range(150):
        for label in "bcd":
            world.send(label, gap=0)
        world.send("a", size=100_000, gap=0.1)
    assert min(len(world.got(label, "a")) for label in "bcd") > 120


def test_a_member_catches_up_over_a_new_link_that_stalls_most_of_the_time():
    world = World.running("crash-3")
    world.cut("c")
    lines = world.send("a", 40, 100_000)
    world.mend()
    world.run(0.01)
    for _ in range(20):
        lines += world.send("a", 3, 100_000, gap=0)
        world.run(0.0015)
        world.hold("c")
        world.hold("ab", "c")
        world.run(0.3)
        world.mend()
    assert world.got("c")[:90] == lines[:90]


def test_a_batch_that_waits_behind_its_origins_others_is_not_fetched_too():
    world = World.running("liar-4")
    world.throttle("a", "d", Throttle(500_000))
    lines = world.send("a", 8, 100_000)
    world.run_until(lambda: world.got("d") == lines, 4)
    world.run(2)
    assert sum(world.network.route(label, "d").bytes for label in "abc") < 1.15 * 800_000


def all_up(world, labels):
    return all(world.shows(one, other) == "up" for one in labels for other in labels)


@pytest.mark.parametrize("sync_seconds", [0.5, 1])
def test_a_liars_rounds_leave_slow_members_up_for_a_part_of_the_time(sync_seconds):
    world = World.running("liar-4")
    liar, up = liar_in(world, "d"), 0
    slow_down(world, "abc", sync_seconds)
    for turn in range(200):
        liar.ask("abc")
        world.send("abc"[turn % 3], gap=sync_seconds / 4)
        up += rounds(world) > 0 and all_up(world, "abc")
    assert rounds(world) >= 2
    assert up > 40
    world.rest()


def test_slow_members_merge_a_hundred_short_forks_in_few_round_trips():
    world = World.running("liar-4")
    liar, head = liar_in(world, "d"), None
    for _ in range(100):
        fork = liar.sign(head)
        liar.say("a", wire.Batch(fork.header, len(fork.body), 0, fork.body))
        liar.broadcast("bca", head := liar.sign(head))
        world.run(0.05)
    slow_down(world, "abc", 0.2)
    liar.ask("abc")
    world.run_until(lambda: len(world.got("c")) == 200 and all_up(world, "abc"), 15, step=0.2)


def test_a_reader_that_keeps_going_is_not_overtaken_when_the_windows_alone_fill_the_history():
    world = World.running("crash-4", share=20_000, limits=Limits(history_bytes=20_000))
    for label in world.roster:
        world.send(label, 20, 1000)
    world.run(4)
    reader = world["c"].machine.open_reader(world["c"].program.position)
    events = []
    for turn in range(80):
        world.send("a", 2 if turn < 40 else 0, 1000)
        world.run(0.1)
        events += reader.read(1)
    assert [event for event in events if isinstance(event, Missed)] == []
    assert len(events) == 80


def test_a_liars_files_pass_at_8_mib_a_second_while_others_broadcast():
    world = World.running("liar-4")
    world.send("a")
    world.send("d", 32, MIB - 100, gap=0)
    began = world.now
    while world.now < began + 2:
        assert delay(world, "a") < 0.05
        world.run(0.1)
    assert 12 <= len(world.got("b", "d")) <= 8 * (world.now - began) + 4


@pytest.mark.parametrize("seconds", [0.1, 0.5, 1.5, 4])
def test_a_peer_that_feigns_stalls_keeps_a_bounded_queue_on_the_uplink(seconds):
    world = World.running("pair")
    world.throttle("a", None, uplink := Throttle(50_000))
    world.send("a", 4, MIB - 100)
    queues = []
    for _ in range(round(40 / seconds)):
        world.hold("b")
        world.run(seconds)
        world.mend()
        world.run(0.01)
        queues.append(uplink.free_at - world.now)
    assert max(queues) < 2.2


@pytest.mark.parametrize("load", [0.2, 0.5, 0.8])
def test_an_emptied_member_catches_up_about_as_fast_as_its_spare_capacity_allows(load):
    capacity, origins = 2e6, "abcdef"
    world = World.running("two-liars-7", share=MIB, limits=Limits(history_bytes=4 * MIB))
    for origin in origins:
        world.send(origin, 30, 100_000, gap=0.06)
    world.rest()
    world.lose_folder("g")
    world.throttle(origins, "g", Throttle(capacity))
    slow_down(world, "g", 0.02)
    world.start("g")
    due = world.now + 1.5 * len(origins) * MIB / (capacity * (1 - load))
    while not world.all_are_up():
        assert world.now < due
        world.send(world.random.choice(origins), 1, 60_000, gap=60_000 / (capacity * load))
    world.rest()
