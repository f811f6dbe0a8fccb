"""What a sleeper alone has in a sealed epoch neither hides a value from it nor stays with it."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.wire import Last, Report, read_value
from tests.controller.epochs_rig import BRACHA, ONE, RING, TWO, begin, change, come_back, turn, warnings
from tests.controller.test_lone_pruner import SEVEN, has_the_rest, outlive_the_origin
from tests.controller.test_scenarios import payloads, value


@pytest.mark.parametrize("history", [1 << 30, 2000], ids=["kept", "pruned"])
def test_a_value_that_waits_for_ever_gives_way_to_the_one_that_the_group_has(history):
    world = begin(RING, "crash:2", "abcd", history_bytes=history)
    world["b"].stop()
    for number in range(10):
        world["d"].broadcast(b"%d" % number)
    world.run(2)
    (used,) = world["a"].machine.streams
    change(world, BRACHA, ONE, "abcef", seconds=400)
    liar = turn(world, "d", 1)
    liar.claims[used.id] = world.signed(
        used.id, 0, replace(read_value(value(1, b"void")), after=((used.id, 1),))
    )
    world.partition(("b", name) for name in "acef")
    world["b"].start()
    world.run(5)
    liar.say("b", Report([(used.id, 0, 1)]))
    world.run(5)
    assert world["b"].machine.streams.by_id[used.id].taken == 1
    world["b"].move()
    world.partition([])
    world.run(60)
    count = sum(event.count for event in world["b"].events if isinstance(event, Missed))
    assert payloads(world["b"]) == [b"%d" % number for number in range(count, 10)]
    assert count < 10 and bool(count) == (history == 2000)
    assert payloads(world["a"]) == [b"%d" % number for number in range(10)]


def test_what_follows_a_gap_at_its_only_holder_reaches_all_if_the_origin_is_back_with_an_empty_disk():
    world = outlive_the_origin()
    change(world, BRACHA, TWO, SEVEN, seconds=400)
    world["a"].put_disk_back()
    come_back(world["a"])
    world.run(30)
    come_back(world["b"])
    world.run(60)
    assert all(has_the_rest(world[name]) for name in "bcdefg")
    assert not warnings(world, "b")


def test_an_origin_does_not_skip_what_its_own_disk_has_accepted_on_one_members_word():
    world = begin(BRACHA, ONE, "abcd")
    world.isolate("a")
    world["a"].broadcast(b"line")
    world.run(1)
    (used,) = world["a"].machine.streams
    raw = used.instances[0].broadcast.raw
    liar = turn(world, "d", 1, 2)
    world["a"].stop()
    world.partition([])
    change(world, BRACHA, ONE, "abcdef", seconds=400)
    come_back(world["a"])
    world.run(30)
    liar.say("abcef", Report([(used.id, 1, 1)]), Last(used.id, 0, raw))
    world.run(60)
    assert [[event.payload for event in node.events] for node in world.nodes] == [[b"line"]] * 5
