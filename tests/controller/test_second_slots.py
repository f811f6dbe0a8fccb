"""A line that was sent twice is skipped in one slot, and its other slot reaches the member later."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.wire import CARRY, Report, Status, StreamName, Votes
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, MAJORITY, ONE, RING, change, come_back
from tests.controller.test_catching_up import SMALL, misses, numbers, send, tamper

UNIFORM = "crash:1,uniform"
CHANGES = pytest.mark.parametrize(
    ("before", "after"),
    [((MAJORITY, UNIFORM), (MAJORITY, UNIFORM)), ((RING, "crash:1"), (BRACHA, ONE))],
    ids=["votes are carried", "lines are carried"],
)


def first_parcels(section, count):
    if not (isinstance(section, Votes) and StreamName.read(section.stream).lane == CARRY):
        return [section]
    items = [item for item in section.items if item[0] < count]
    return [Votes(section.stream, items)] * bool(items)


def send_again_first(before, after, landed=0):
    """a has slept through a change, and sent its lines again. x skips the first, and the parcels are slow."""
    world = World(0, *before, "abcdx", Limits(history_bytes=SMALL)).start()
    world.run(1)
    world.isolate("a")
    send(world, "a", range(60))
    change(world, *after, "abcdx", movers="bcdx")
    world["x"].stop()
    tamper(world, lambda _, to, section: first_parcels(section, landed))
    world.partition([])
    world["a"].move()
    world.run(6 if landed else 2)
    come_back(world["x"])
    assert world.until(lambda: misses(world["x"]), 20)
    return world


@CHANGES
@pytest.mark.parametrize("meanwhile", ["nothing", "its origin restarts", "it restarts", "it is paused"])
@pytest.mark.parametrize("landed", [0, 10])
def test_the_rest_waits_for_the_first_copies_that_its_origin_hands_over(before, after, meanwhile, landed):
    world = send_again_first(before, after, landed)
    world.run(1)
    if meanwhile == "it is paused":
        world["x"].stall(30, paused=True)
    elif meanwhile != "nothing":
        node = world["x" if meanwhile == "it restarts" else "a"]
        node.crash()
        world.run(1)
        node.start()
    del world.send
    for name in "bcd":
        world.reset("a", name)
    world.run(60)
    assert numbers(world["x"]) == sorted(numbers(world["x"]))
    assert numbers(world["x"])[-1] == 59


@CHANGES
def test_it_waits_only_ten_seconds_for_an_origin_that_dies(before, after):
    world = send_again_first(before, after)
    world["a"].crash()
    world.run(11)
    assert numbers(world["x"])[-1:] == [59]


@CHANGES
def test_it_waits_for_no_word_of_the_origin_once_the_first_copies_have_come(before, after):
    world = send_again_first(before, after)
    world["b"].crash()
    tamper(world, lambda sender, _, section: [section] * (sender != "a" or not isinstance(section, Status)))
    for name in "cdx":
        world.reset("a", name)
    world.run(5)
    assert numbers(world["x"]) == list(range(60))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing at the skip says that it will come")
def test_a_skipped_line_that_is_sent_again_after_a_later_seal_keeps_its_place():
    world = World(0, RING, "crash:2", "abcdx", Limits(history_bytes=SMALL)).start()
    world.run(1)
    world["x"].stop()
    tamper(world, lambda _, to, section: [section] * (to != "a" or not isinstance(section, Report)))
    send(world, "a", range(60))
    world.isolate("a")
    del world.send
    world["x"].start()
    change(world, RING, "crash:2", "abcdx", movers="bcdx", seconds=60)
    if not (misses(world["x"]) and numbers(world["x"])[-1] == 59):
        pytest.fail("x has not skipped to the last lines")
    world["a"].move()
    world.run(1)
    world.partition([])
    world.run(60)
    assert numbers(world["x"]) == sorted(numbers(world["x"]))
