"""The epoch without signers is closed after release 0.4.0, also if a member is down at the first change."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.signatures import sign_arrival
from rbfoundry.controller.machine.wire import Report, Status, read_value
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE, RING, change, come_back, turn, warnings
from tests.controller.test_scenarios import payloads, stream, value


def upgrade_without_b(alone=()):
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world["a"].broadcast(b"old")
    world.run(3)
    world.partition([(one, other) for one in "ab" for other in "cd"])
    for payload in alone:
        world["a"].broadcast(payload)
    world.run(3)
    for name in "ab" if alone else "b":
        world[name].crash()
    world.partition([])
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    return world


def remove_while_d_sleeps(liar):
    world = upgrade_without_b()
    world["d"].stop()
    change(world, RING, "crash:3", "adef")
    turn(world, liar, 2).claims[stream("a", 5)] = value(1, b"OPEN")
    return world


def test_a_removed_member_can_neither_make_up_its_arrival_nor_a_gap():
    world = remove_while_d_sleeps("c")
    (used,) = world["a"].machine.streams.by_origin["a"]
    arrivals = world["a"].machine.unsigned.arrivals()
    world["c"].status = Status(2, False, [], b"", 2, 2, arrivals=[*arrivals, ("b", *arrivals[0][1:])])
    world["d"].start()
    world.run(3)
    world["c"].say("d", Report([(used.id, 5, 5)]))
    world.run(30)
    assert not any(isinstance(event, Missed) for event in world["d"].events)
    world["d"].move()
    world.run(30)
    assert payloads(world["d"]) == [b"old"]
    assert not warnings(world, "adef")


def test_nor_can_two_removed_members_where_one_may_lie():
    world = World(0, BRACHA, ONE, "abcdefg", signs=False).start()
    world["b"].crash()
    world.signs = True
    change(world, BRACHA, ONE, "abcdefg")
    world["d"].stop()
    change(world, BRACHA, ONE, "adfghijk")
    for name in "ce":
        turn(world, name, 2, flatters=True).claims[stream("a", 5)] = value(1, b"OPEN")
    world.partition([])
    world["d"].start()
    assert world.until(lambda: world.connected("d", "c"))
    assert world["d"].machine.epochs.seals.paused_before == 2
    world.run(30)
    assert not payloads(world["d"])


@pytest.mark.parametrize("restart", [False, True])
def test_what_it_brings_reaches_a_member_that_never_meets_it(restart):
    world = upgrade_without_b([b"alone"])
    assert world["d"].machine.epochs.seals.paused_before == 2
    world["d"].stop()
    come_back(world["b"])
    assert world.until(lambda: b"alone" in payloads(world["c"]), step=0.001)
    world["b"].crash()
    if restart:
        world["c"].crash()
        world["c"].start()
    world["d"].start()
    world.run(30)
    assert payloads(world["d"]) == [b"old", b"alone"]


def test_a_member_with_a_new_disk_and_a_new_member_still_get_the_history():
    world = upgrade_without_b()
    for name in "acd":
        world[name].stop()
    world["d"].put_disk_back()
    world["d"].start()
    change(world, RING, "crash:3", "abcde")
    for name in "ac":
        come_back(world[name])
    world.run(30)
    assert [payloads(world[name]) for name in "de"] == [[b"old"] * 2, [b"old"]]


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_member_that_is_put_back_to_before_the_upgrade_is_still_heard(is_alone):
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world.run(3)
    node, copy = world["d"], world["d"].copy_disk()
    world["b"].crash()
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    node.crash()
    node.put_disk_back(copy)
    node.epoch = 1
    node.start()
    node.broadcast(b"alone")
    world.run(5)
    if is_alone:
        world.isolate("d")
    node.move()
    world.run(5)
    node.broadcast(b"later")
    world.run(5)
    world.partition([])
    world.run(30)
    assert [sorted(payloads(world[name])) for name in "acd"] == [[b"alone", b"later"]] * 3


def wait_for_the_first_epoch(text, fault, level_with):
    """The liar d sends a value that names a slot which nobody has, and then lets some close that epoch."""
    world = World(0, text, fault, "abcd", signs=False).start()
    world.signs = True
    liar = turn(world, "d", 1, 2, 3)
    change(world, text, fault, "abcd")
    change(world, BRACHA, ONE, "abcd")
    waiting = replace(read_value(value(1, b"x")), after=((stream("d"), 1),))
    liar.vote("abc", stream("d", epoch=3), 0, 0, waiting)
    world.run(5)
    assert not any(node.events for node in world.nodes)
    liar.say(level_with, Status(3, False, [], b"", 3, 3))
    world.run(10)
    return [payloads(node) for node in world.nodes]


def test_a_value_that_waits_for_the_epoch_is_delivered_once_that_is_closed():
    assert wait_for_the_first_epoch(RING, "crash:1", "abc") == [[b"x"]] * 3


def test_a_liar_that_lets_one_member_close_an_epoch_with_liars_splits_nothing():
    assert wait_for_the_first_epoch(BRACHA, ONE, "a") == [[]] * 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks as it does when it brings a true value"
)
def test_the_member_that_was_down_cannot_forge_either_once_it_is_removed():
    world = remove_while_d_sleeps("b")
    signature = sign_arrival(world.config("b", 2).keys.signing_key)
    world["b"].status = Status(2, False, [], b"", 2, 2, arrivals=[("b", 2, signature)])
    world["d"].start()
    world.run(30)
    assert payloads(world["d"]) == [b"old"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a silent liar looks like a member that is down"
)
def test_nor_can_a_liar_that_has_kept_the_epoch_open_by_its_silence():
    world = World(0, BRACHA, ONE, "abcd", signs=False).start()
    world.signs = True
    liar = turn(world, "b", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=400)
    world["d"].stop()
    change(world, BRACHA, ONE, "acdef", seconds=400)
    change(world, BRACHA, ONE, "adefg", seconds=400)
    for each in liar, turn(world, "c", 2):
        each.flatters, each.claims[stream("a", 5)] = True, value(1, b"OPEN")
    world["d"].start()
    world.run(30)
    assert not payloads(world["d"])
