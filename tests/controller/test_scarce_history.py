"""A sleeper with a short history returns to a group with liars, and alone has some broadcasts."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.wire import CARRY, StreamName, read_value
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE, RING, TWO, change, come_back, is_sealed, turn
from tests.controller.test_catching_up import misses
from tests.controller.test_lone_pruner import missed
from tests.controller.test_scenarios import A, payloads, stream, value

HISTORY = 20_000  # 39 lines


def lines(start, stop):
    return [b"%d" % number for number in range(start, stop)]


def say(world, name, texts):
    for text in texts:
        assert world[name].broadcast(text)
        world.run(0.1)
    world.run(2)


def oversleep(signs, lives, together="a", shared=0):
    """a broadcasts that many lines in each life, and only `together` hear all but the first `shared`."""
    world = World(0, RING, "crash:3", "abcd", Limits(history_bytes=HISTORY, window=8), signs=signs).start()
    world.run(1)
    say(world, "a", lines(0, count := shared))
    world.partition([(one, other) for one in together for other in "abcd" if other not in together])
    for number, more in enumerate(lives):
        if number:
            world["a"].stop()
            world["a"].start()
            world.run(3)
        say(world, "a", lines(count, count := count + more))
    for name in together:
        world[name].stop()
    world.partition([])
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    change(world, BRACHA, TWO, "abcdefg")
    assert is_sealed(world, "cdefg")
    return world


def size(node):
    return sum(each.size for each in node.machine.streams)


@pytest.mark.parametrize("signs", [False, True])
def test_the_newer_history_does_not_push_out_its_own_lines_before_they_have_spread(signs):
    world = oversleep(signs, [30])
    say(world, "c", lines(0, 100))
    come_back(world["a"])
    world.run(60)
    assert [(payloads(world[name], "a"), missed(world[name])) for name in "bcd"] == [(lines(0, 30), 0)] * 3
    assert size(world["a"]) <= HISTORY * 9 // 8


def test_nor_those_of_a_dead_origin():
    world = oversleep(True, [30], together="ab")
    say(world, "c", lines(0, 100))
    come_back(world["b"])
    world.run(60)
    assert [payloads(world[name], "a") for name in "cdefg"] == [lines(0, 30)] * 5


def test_what_can_never_spread_takes_bounded_room_and_nobody_elses_share():
    world = oversleep(False, [35], together="ab")
    come_back(world["b"])
    say(world, "c", lines(0, 200))
    kept = sum(each.size for each in world["b"].machine.streams.by_origin["c"])
    assert HISTORY // 2 * 3 // 4 <= kept <= HISTORY // 2
    assert size(world["b"]) <= 2 * HISTORY


@pytest.mark.parametrize("shared", [0, 10])
@pytest.mark.parametrize("lives", [[100], [50, 50], [10] * 10], ids=len)
def test_what_it_had_pruned_without_signers_is_missed_once_with_a_true_count(lives, shared):
    world = oversleep(False, lives, shared=shared)
    come_back(node := world["a"])
    world.run(30)
    node.crash()
    node.start()
    world["b"].crash()
    world["b"].start()
    world.run(5)
    say(world, "a", [b"later"])
    for name in "bcdefg":
        got = payloads(world[name], "a")
        assert got[-30:] == [*lines(shared + 71, shared + 100), b"later"]
        assert len(got) + missed(world[name]) == shared + 101
    assert not misses(node)


def test_a_member_that_had_those_lines_misses_nothing():
    world = oversleep(False, [100], together="ab")
    come_back(world["a"])
    world.run(30)
    come_back(world["b"])
    world.run(30)
    assert (payloads(world["b"], "a"), misses(world["b"])) == (lines(0, 100), [])


@pytest.mark.parametrize(
    ("signs", "origin", "epoch", "expected"),
    [
        (False, "d", 1, [7]),
        (False, "a", 1, []),
        (False, "?", 1, []),
        (False, "d", 2, []),
        (True, "d", 1, []),
        (True, "d", 0, []),
    ],
)
def test_a_liar_can_call_lost_only_its_own_lines_without_signers(signs, origin, epoch, expected):
    world = World(0, BRACHA, ONE, "abcd", signs=signs).start()
    world.signs = True
    for _ in range(2):
        change(world, BRACHA, ONE, "abcd")
    liar, after = turn(world, "d", 3), ((StreamName(epoch, 0, CARRY, origin).id, 7),)
    world.run(1)
    for slot in range(2):
        liar.vote("abc", stream("d", epoch=3), slot, A, replace(read_value(value(slot, b"x")), after=after))
    world.run(5)
    assert [(misses(node), len(payloads(node))) for node in world.nodes] == [(expected, 2)] * 3


def test_what_it_has_sent_again_holds_up_no_later_removal():
    world = oversleep(False, [10])
    come_back(world["a"])
    world.run(30)
    world["f"].stop()
    change(world, BRACHA, ONE, "abcdef", seconds=30)
    assert is_sealed(world, "abcde")
