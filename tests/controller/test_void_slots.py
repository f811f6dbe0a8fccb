"""What a sleeper alone has in a sealed epoch neither hides a value from it nor stays with it."""

import dataclasses
import itertools

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.wire import Last, Report, Status, read_value
from tests.controller.epochs_rig import (
    BRACHA,
    ONE,
    RING,
    TWO,
    begin,
    change,
    come_back,
    is_sealed,
    turn,
    warnings,
)
from tests.controller.test_endorsements import all_up, following
from tests.controller.test_lone_pruner import SEVEN, has_the_rest, missed, outlive_the_origin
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


def tell_a_sleeper_that_it_is_pruned(held=()):
    """All hold a value of d that waits for ever. b hears only c and d, which were removed while it slept."""
    world = begin(BRACHA, ONE, "abcd")
    liar, claimed = turn(world, "d", 1, 2), stream("d")
    world.run(1)
    liar.vote("abc", claimed, 0, A, following(stream("d", 1), 1))
    for stream_id, slot, each in held:
        liar.vote("abc", stream_id, slot, A, each)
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


def skip_asleep(held=(), down=""):
    """b skips the value that waits, and delivers one that follows it."""
    world, liars, claimed = tell_a_sleeper_that_it_is_pruned(held)
    world.run(20)
    for liar, kind in itertools.product(liars, (A, B, C)):
        liar.vote("b", stream("d", epoch=2), 0, kind, following(claimed, 1))
    world.run(5)
    assert b"open" in payloads(world["b"])
    for name in down:
        world[name].stop()
    world.run(1)
    world["b"].move()
    world.partition([])
    return world


@pytest.mark.parametrize(
    "held",
    [
        pytest.param([], id="alone"),
        pytest.param([(stream("d"), 1, value(3, b"next"))], id="all hold what follows"),
        pytest.param([(stream("d", 1), 0, following(stream("d", 2), 1))], id="chain"),
        pytest.param([(stream("d", 1), 0, following(stream("d"), 1))], id="cycle"),
    ],
)
def test_what_a_sleeper_delivers_once_it_has_skipped_that_value_reaches_all(held):
    world = skip_asleep(held)
    world.run(60)
    assert len({(missed(world[name]), *sorted(payloads(world[name]))) for name in "abefg"}) == 1
    assert all_up(world, "abefg")


def test_so_does_what_all_held_behind_that_value_if_the_sleeper_has_nothing_else():
    world, _, _ = tell_a_sleeper_that_it_is_pruned([(stream("d"), 1, value(3, b"next"))])
    world.run(20)
    assert payloads(world["b"]) == [b"next"]
    world["b"].move()
    world.partition([])
    world.run(60)
    assert [(missed(world[name]), payloads(world[name])) for name in "abefg"] == [(1, [b"next"])] * 5
    assert all_up(world, "abefg")


def test_the_others_skip_only_once_no_member_is_away_that_could_end_the_wait():
    world = skip_asleep(down="g")
    world.run(60)
    assert not world["a"].events
    assert world["a"].machine.health().members["b"] == "behind"
    world["g"].start()
    world.run(60)
    assert [(missed(world[name]), payloads(world[name])) for name in "abefg"] == [(1, [b"open"])] * 5


def test_a_liar_that_has_handed_over_cannot_set_off_what_follows_that_value():
    world, _, claimed = tell_a_sleeper_that_it_is_pruned([(stream("d"), 1, value(3, b"next"))])
    world["b"].move()
    world.partition([])
    world.run(60)
    liar = turn(world, "g", 4)
    world.run(5)
    liar.say("abef", Report([(claimed, 1, 2)]), Status(4, False, [], b"", 4, 4, 0))
    world.run(60)
    assert world["a"].machine.epochs.newest.present() == world["a"].machine.epochs.newest.peers
    assert not any(world[name].events for name in "abef")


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


@pytest.mark.parametrize("is_removed", [False, True], ids=["the rest are dead", "the rest have removed it"])
def test_a_sleeper_hears_the_same_from_a_correct_peer_and_must_then_skip(is_removed):
    world = begin(RING, "crash:3", "abcd")
    for name in "cd":
        world[name].stop()
    world["c"].limits = dataclasses.replace(world["c"].limits, history_bytes=20_000)
    world["c"].start()
    for payload in b"first", b"second":
        world["a"].broadcast(payload.ljust(12_000))
        world.run(5)
    world.partition((one, other) for one in "ab" for other in "cd")
    if is_removed:
        change(world, RING, "crash:2", "abd", seconds=400)
        assert is_sealed(world, "ab") and len(world["a"].machine.read(0)[0]) == 2
    else:
        for name in "ab":
            world[name].crash()
    world["d"].start()
    world.run(60)
    assert (missed(world["d"]), payloads(world["d"])) == (1, [b"second".ljust(12_000)])
