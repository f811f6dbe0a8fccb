"""What a sleeper alone has in a sealed epoch neither hides a value from it nor stays with it."""

import itertools

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.wire import Last, Report, read_value
from tests.controller.epochs_rig import BRACHA, ONE, RING, TWO, begin, change, come_back, turn, warnings
from tests.controller.test_endorsements import all_up, following
from tests.controller.test_lone_pruner import SEVEN, has_the_rest, outlive_the_origin
from tests.controller.test_scenarios import A, B, C, payloads, stream, value
from tests.controller.test_sleepers import oversleep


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


def tell_a_sleeper_that_it_is_pruned():
    """All hold a value of d that waits for ever. b hears only c and d, which were removed while it slept."""
    world = begin(BRACHA, ONE, "abcd")
    liar, claimed = turn(world, "d", 1, 2), stream("d")
    world.run(1)
    liar.vote("abc", claimed, 0, A, following(stream("d", 1), 1))
    change(world, BRACHA, ONE, "abcd")
    world["b"].stop()
    change(world, BRACHA, ONE, "abcef", seconds=400)
    change(world, BRACHA, ONE, "abefg", seconds=400)
    liars = liar, turn(world, "c", 2)
    world.partition(("b", name) for name in "aefg")
    world["b"].start()
    world.run(5)
    for each in liars:
        each.say("b", Report([(claimed, 1, 1)]))
    world.run(0.5)
    assert world["b"].machine.streams.by_id[claimed].overtaken == 1
    return world, liars, claimed


def test_the_word_of_void_keys_that_a_waiting_value_is_pruned_ends_with_their_epoch():
    world, _, _ = tell_a_sleeper_that_it_is_pruned()
    world["b"].move()
    world.partition([])
    world.run(60)
    assert not world["b"].events
    assert all_up(world, "abefg")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the peers hold that slot, and do not skip it")
def test_what_a_sleeper_delivers_once_it_has_skipped_that_value_reaches_all():
    world, liars, claimed = tell_a_sleeper_that_it_is_pruned()
    world.run(20)
    for liar, kind in itertools.product(liars, (A, B, C)):
        liar.vote("b", stream("d", epoch=2), 0, kind, following(claimed, 1))
    world.run(5)
    world["b"].move()
    world.partition([])
    world.run(60)
    assert payloads(world["a"]) == payloads(world["b"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="void keys look like correct peers that have pruned"
)
def test_void_keys_make_no_sleeper_skip_a_line_that_the_group_still_has():
    world, used = oversleep("a")
    last = world["a"].machine.streams.last(world["a"].machine.streams.by_id[used])
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    for _ in range(10):
        liar.say("d", Report([(used, 2, 2)]), last)
        world.run(3)
    world["d"].move()
    world.run(60)
    assert payloads(world["d"]) == [b"first", b"second"]
