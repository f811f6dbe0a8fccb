"""A member that joins a group whose first epoch had no signers, long after all its members closed that."""

import pytest

from rbfoundry.controller.machine.wire import Witness
from testbed.controller.world import World
from tests.controller.epochs_rig import RING, change, turn
from tests.controller.test_catching_up import tamper
from tests.controller.test_scenarios import payloads, stream, value


@pytest.mark.parametrize("one_is_down", [False, True])
def test_a_removed_member_cannot_forge_to_it_in_the_unsigned_epoch(one_is_down):
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world.signs = True
    change(world, RING, "crash:3", "abcd")  # the manual's step, with every member up
    if one_is_down:
        world["b"].crash()
    change(world, RING, "crash:3", "abcde")
    world["e"].stop()
    change(world, RING, "crash:3", "abde")
    turn(world, "c", 3).claims[stream("a", 5)] = value(1, b"OPEN")
    world["e"].start()
    world.run(30)
    assert not payloads(world["e"])


@pytest.mark.parametrize("movers", ["ac", "abcd"], ids=["before the seal", "after it"])
def test_nor_if_it_goes_to_sleep_as_soon_as_it_has_the_history(movers):
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world["a"].broadcast(b"old")
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    change(world, RING, "crash:3", "abcde", movers, seconds=0)
    assert world.until(lambda: payloads(world["e"]))
    world.run(0.5)
    world["e"].stop()
    change(world, RING, "crash:3", "abde")
    turn(world, "c", 3).claims[stream("a", 5)] = value(1, b"OPEN")
    world["e"].start()
    world.run(30)
    assert payloads(world["e"]) == [b"old"]


def test_a_member_that_follows_another_new_one_in_closing_the_epoch_gets_all_of_it():
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world["a"].broadcast(b"old")
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    change(world, RING, "crash:3", "abcdef", seconds=0)
    world.partition(("f", name) for name in "abcd")
    world.sync_seconds = lambda name: 2.0 if name == "e" else 0.001
    world.run(30)
    world["a"].crash()  # or it would send the line again
    world.partition([])
    world.run(30)
    assert payloads(world["f"]) == [b"old"]


def sleep_before_the_history():
    """e has heard that the epoch is closed, and how many lines it has, but none of them."""
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world["a"].broadcast(b"old")
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    tamper(world, lambda _, to, section: [section] * (to != "e" or not isinstance(section, Witness)))
    change(world, RING, "crash:3", "abcde")
    world["e"].stop()
    del world.send
    return world


def test_a_member_that_goes_to_sleep_before_it_has_the_history_gets_it_from_the_one_peer_that_is_left():
    world = sleep_before_the_history()
    for name in "abd":
        world[name].crash()
    world["e"].start()
    world.run(30)
    assert payloads(world["e"]) == [b"old"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has only witnesses for what it still lacks")
@pytest.mark.parametrize("slot", ["made up", "lacking"])
def test_a_member_that_goes_to_sleep_before_it_has_the_history_cannot_be_forged_to(slot):
    world = sleep_before_the_history()
    (used,) = world["a"].machine.streams.by_origin["a"]
    change(world, RING, "crash:3", "abde")
    turn(world, "c", 3).claims[used.id if slot == "lacking" else stream("a", 5)] = value(1, b"OPEN")
    world["e"].start()
    world.run(30)
    assert b"OPEN" not in payloads(world["e"])
