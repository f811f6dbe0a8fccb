"""A program that passes its position gets new broadcasts as deliveries, and old ones not at all."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.machine.store import SEEN
from rbfoundry.controller.machine.wire import Past, Pong, Vouch, Want
from testbed.controller.world import World
from testbed.known import source
from tests.controller.epochs_rig import BRACHA, ONE, change
from tests.controller.test_catching_up import SMALL, group, numbers, send, tamper

HEARS_BACK = """protocol hears-back
on broadcast: send A to others
at others on A from all: send A to all, deliver
at origin on A from others: deliver
"""


def test_an_origin_greets_a_member_that_is_down_when_it_starts():
    world = World(0, source("ring"), "crash:1", "abc")
    for node in world.nodes:
        node.start()
    world.run(1)
    send(world, "a", [0])
    for number in 1, 2:
        for node in world.nodes:
            node.stop()
        for name in "ab":
            world[name].start()
        world.run(3)
        send(world, "a", [number])
        world["c"].start()
        world.run(1)
    assert [(type(event), event.payload) for event in world["c"].events[1:]] == [
        (Delivery, b"1"),
        (Delivery, b"2"),
    ]


@pytest.mark.parametrize("old_copy", [False, True])
def test_a_liar_cannot_use_a_lost_disks_mark_at_later_starts(old_copy):
    world = group("bracha", "byzantine:1", "abcd")
    node, copy = world["c"], world["c"].copy_disk()
    send(world, "a", [0])
    world.run(2)
    stale = world["d"].machine.peers["c"].mark
    node.crash()
    node.put_disk_back(copy if old_copy else ())
    node.start()
    world.run(1)
    send(world, "a", [1])
    assert len(node.alarms) == old_copy

    def hand_back(sender, receiver, section):
        return [replace(section, mark=stale) if sender == "d" and isinstance(section, Past) else section]

    tamper(world, hand_back)
    node.stop()
    send(world, "a", [2])
    node.start()
    world.run(2)
    assert (type(node.events[-1]), node.events[-1].payload, len(node.alarms)) == (Delivery, b"2", old_copy)


@pytest.mark.parametrize(("text", "fault"), [(source("bracha"), "byzantine:1"), (HEARS_BACK, "crash:1")])
@pytest.mark.parametrize("size", [0, 600])
def test_an_origin_does_not_send_again_what_its_peers_have_delivered_and_pruned(text, fault, size):
    world = World(0, text, fault, "abcd")
    for name in "bcd":
        world[name].limits = Limits(history_bytes=SMALL)
    assert world.start().settle()
    send(world, "a", [0])
    tamper(world, lambda _, to, section: [section] * (to != "a" or isinstance(section, Want | Pong)))
    send(world, "a", range(1, 100), size)
    assert numbers(world["b"]) == list(range(100))
    world["a"].crash()
    del world.send
    world["a"].start()
    world.run(15)
    assert [numbers(node) for node in world.nodes] == [list(range(100))] * 4
    assert len(world["a"].confirmed) == 100


def test_pruned_broadcasts_that_an_origin_sends_again_after_a_seal_are_not_handed_over():
    world = group("bracha", "byzantine:1", "abcd", **dict.fromkeys("bcd", SMALL))
    send(world, "a", [0])
    tamper(world, lambda _, to, section: [section] * (to != "a" or isinstance(section, Pong)))
    send(world, "a", range(1, 100))
    world["a"].crash()
    del world.send
    world.add_epoch(source("bracha"), "byzantine:1", "abcd")
    for node in world.nodes:
        node.move()
    world.run(10)
    world["a"].start()
    world.run(30)
    assert numbers(world["b"]) == list(range(100))


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize("joined", [False, True])
def test_a_lanes_first_line_is_a_delivery_though_it_is_sent_again_unless_it_may_be_old(
    joined, is_new, restarts
):
    """e has joined the group, or has started without a position."""
    world = group("bracha", ONE, "abcd" if joined else "abcde")
    origin = world["a"]
    if is_new:
        come_without_a_past(world, joined)
    world.isolate("a")
    origin.broadcast(b"alarm", urgent=True)
    if not is_new:
        world.partition((one, other) for one in "a" for other in "bcde")
        come_without_a_past(world, joined)
    change(world, BRACHA, ONE, "abcde")
    for node in world.nodes if restarts else ():
        node.crash()
        node.start()
    world.partition([])
    world.run(30)
    assert type(world["e"].events[-1]) is (Delivery if is_new else Replayed)


def come_without_a_past(world, joined):
    if joined:
        change(world, BRACHA, ONE, "abcde")
    else:
        world["e"].crash()
        world["e"].start(resume=False)
    world.run(3)
    send(world, "b", [0])


def confirm_unheard(world):
    """Its peers deliver and prune a's lines, and a goes down before it hears of that."""
    send(world, "a", [0])
    tamper(world, lambda _, to, section: [section] * (to != "a" or isinstance(section, Pong)))
    send(world, "a", range(1, 100))
    world["a"].crash()
    del world.send


def test_an_origin_that_is_paused_while_it_asks_for_digests_skips_none_of_its_own():
    world = group("bracha", ONE, "abcd", **dict.fromkeys("bcd", SMALL))
    confirm_unheard(world)
    tamper(world, lambda _, to, section: [section] * (not isinstance(section, Vouch)))
    world["a"].start()
    world.run(2)
    world["a"].stall(20, paused=True)
    del world.send
    world.run(60)
    assert numbers(world["a"]) == list(range(100))


@pytest.mark.parametrize("crash_after", [None, 0, 0.002, 0.004, 0.008, 0.02])
@pytest.mark.parametrize(
    ("text", "fault"), [(BRACHA, ONE), (HEARS_BACK, "crash:1")], ids=["liars", "crashes"]
)
def test_an_origin_gets_its_own_lines_in_order_however_late_the_digests_are(text, fault, crash_after):
    world = World(0, text, fault, "abcd")
    for name in "bcd":
        world[name].limits = Limits(history_bytes=SMALL)
    assert world.start().settle()
    confirm_unheard(world)
    tamper(world, lambda _, to, section: [section] * (not isinstance(section, Vouch)))
    world["a"].start()
    assert world.until(lambda: any(isinstance(event, Missed) for event in world["a"].events), step=0.001)
    del world.send
    if crash_after is not None:
        world.run(crash_after)
        world["a"].crash()
        world["a"].start()
    for number in range(100, 200):
        world["a"].broadcast(b"%d" % number)
        world.run(0.002)
    world.run(30)
    assert numbers(world["a"]) == list(range(200))
    assert numbers(world["b"]) == sorted(set(numbers(world["b"])))
    assert not world["a"].machine.health().unconfirmed


def test_what_was_sent_while_a_member_was_down_is_new_although_it_has_missed_the_first_of_it():
    world = group("bracha", ONE, "abcd", SMALL)
    send(world, "a", [0])
    world["d"].crash()
    world.run(3)
    send(world, "a", range(1, 200))
    world["d"].start(resume=False)
    world.run(10)
    assert Missed in map(type, world["d"].events)
    assert (type(world["d"].events[-1]), world["d"].events[-1].payload) == (Delivery, b"199")


def test_only_so_many_ids_outlast_their_values():
    world = group("ring", "crash:1", "abc", SMALL)
    send(world, "a", range(2400))
    assert 2048 < len(world["b"].disk.scan(SEEN)) < 2100


def test_an_origin_that_skips_its_own_slots_gets_its_new_line_as_a_delivery():
    world = group("bracha", ONE, "abcd", **dict.fromkeys("bcd", SMALL))
    confirm_unheard(world)
    tamper(world, lambda _, to, section: [section] * (not isinstance(section, Vouch)))
    world["a"].start()
    world["a"].broadcast(b"100")
    world.until(lambda: any(isinstance(event, Missed) for event in world["a"].events), 60)
    del world.send
    world.run(30)
    kinds = [
        [type(each) for each in world[name].events if getattr(each, "payload", b"") == b"100"]
        for name in "ba"
    ]
    assert kinds == [[Delivery], [Delivery]]
