"""One member is believed alone about what it carries or has pruned of a sealed epoch, within its share."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.signatures import Parcel
from rbfoundry.controller.machine.streams import LONE_STREAMS
from rbfoundry.controller.machine.wire import (
    CARRY,
    GENERATIONS,
    TAG,
    Last,
    Report,
    StreamName,
    Value,
    read_value,
)
from testbed.controller.changes import ChangingRun
from testbed.controller.scenario import simulate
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
from tests.controller.test_handover import carry
from tests.controller.test_scenarios import SEVEN, A, payloads, stream, value


def claim_pruned(text, fault, streams, slots):
    """After a change to a model with liars, d claims that many streams. Returns how many a has of it."""
    world = begin(text, fault, "abcd", history_bytes=2000)
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=400)
    for generation in range(streams):
        claimed = stream("d", generation)
        last = Last(claimed, slots - 1, world.signed(claimed, slots - 1, value(1, b"x")))
        for name in "abc":
            liar.say(name, Report([(claimed, slots, slots)]), last)
    world.run(30)
    world["a"].broadcast(b"alarm")
    world.run(5)
    assert all(payloads(world[name]) == [b"alarm"] for name in "abc")
    return len(world["a"].machine.streams.by_origin.get("d", ()))


def test_it_has_no_more_streams_than_its_epoch_allowed():
    assert claim_pruned(BRACHA, ONE, 100, 1) == GENERATIONS


def test_its_streams_are_bounded_though_its_epoch_had_no_liars(monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.machine.streams.LONE_STREAMS", 20)
    assert claim_pruned(RING, "crash:1", 100, 1) == 20


@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:1")], ids=["liars", "crashes"])
def test_a_count_that_no_origin_can_reach_is_not_believed(text, fault):
    assert claim_pruned(text, fault, 100, (1 << 62) - 1) == 0


@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:1")], ids=["liars", "crashes"])
def test_its_parcels_open_a_bounded_number_of_streams(text, fault):
    world = begin(text, fault, "abcd", history_bytes=2000)
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=400)
    for number in range(LONE_STREAMS + 50):
        source = stream("d", number)
        carry(world, liar, "abc", source, world.signed(source, 0, value(number + 1, b"x")), slot=number)
        world.run(0.005)
    world.run(5)
    opened = sum(each.name.epoch == 1 for each in world["a"].machine.streams.by_origin["d"])
    assert 0 < opened <= LONE_STREAMS


def test_it_gains_nothing_by_telling_each_member_of_other_streams_or_by_their_restarts(monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.machine.streams.LONE_STREAMS", 20)
    world = begin(RING, "crash:1", "abcd", history_bytes=2000)
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=400)
    for generation in range(120):
        claimed, name = stream("d", generation), "abc"[generation // 20 % 3]
        liar.say("abc", Report([(claimed, 1, 1)]))
        liar.say(name, Last(claimed, 0, world.signed(claimed, 0, value(1, b"x"))))
        if generation % 20 == 19:
            world.run(5)
            world[name].stop()
            world[name].start()
            world.run(3)
    assert [len(node.machine.streams.by_origin["d"]) for node in world.nodes] == [20] * 3


@pytest.mark.parametrize(("history", "seconds"), [(1 << 20, 300), (1, 600)], ids=["carried", "pruned"])
def test_a_correct_member_with_more_streams_than_that_only_takes_longer(monkeypatch, history, seconds):
    monkeypatch.setattr("rbfoundry.controller.machine.streams.LONE_STREAMS", 4)
    world = begin(RING, "crash:3", "abcd")
    node, sent = world["b"], [b"%d" % number for number in range(10)]
    node.limits = Limits(history_bytes=history)
    world.isolate("b")
    for payload in sent:
        node.stop()
        node.start()
        node.broadcast(payload)
        world.run(4)
    change(world, BRACHA, ONE, "abcd", movers="acd")
    node.move()
    world.partition([])
    world.run(seconds)
    for name in "acd":
        kept = sent if history > 1 else sent[-1:]
        assert (payloads(world[name]), missed(world[name])) == (kept, len(sent) - len(kept))
        assert set(world[name].machine.health().members.values()) == {"up"}


def test_streams_that_all_have_had_do_not_count_against_an_origin(monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.machine.streams.LONE_STREAMS", 4)
    world = begin(RING, "crash:3", "abcd", history_bytes=20_000)
    for number in range(110):
        if number <= 10:
            world["b"].stop()
            world["b"].start()
            world.run(3)
        if number == 10:
            world.isolate("b")
        world["b"].broadcast(b"%d" % number)
        world.run(0.1)
    change(world, BRACHA, ONE, "abcd", movers="acd")
    world["b"].move()
    world.partition([])
    world.run(30)
    assert all(
        payloads(node)[-1] == b"109" and missed(node) + len(payloads(node)) == 110 for node in world.nodes
    )


def missed(node):
    return sum(event.count for event in node.events if isinstance(event, Missed))


def outlive_the_origin():
    """b alone has had a's lines, and has pruned the first. a is dead, and the rest have moved to liars."""
    world = begin(RING, "crash:3", "abcd", history_bytes=20_000)
    world.partition([(one, other) for one in "ab" for other in "cd"])
    for number in range(100):
        world["a"].broadcast(b"%d" % number)
        world.run(0.02)
    world.run(1)
    for name in "ab":
        world[name].crash()
    world.partition([])
    return world


def has_the_rest(node):
    return payloads(node)[-1:] == [b"99"] and missed(node) + len(payloads(node)) == 100


@pytest.mark.parametrize("at_once", [True, False])
def test_what_follows_a_gap_at_its_only_holder_reaches_all_once_its_origin_is_removed(at_once):
    world = outlive_the_origin()
    if not at_once:
        change(world, BRACHA, TWO, SEVEN, seconds=400)
        come_back(world["b"])
        world.run(60)
    change(world, BRACHA, ONE, "bcdefg", seconds=400)
    if at_once:
        come_back(world["b"])
    world.run(60)
    assert all(has_the_rest(world[name]) for name in "bcdefg")
    assert set(world["b"].machine.health().members.values()) == {"up"}
    assert not warnings(world, "b")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="b looks like the liar of the next test")
def test_it_does_while_the_dead_origin_is_still_a_member():
    world = outlive_the_origin()
    change(world, BRACHA, TWO, SEVEN, seconds=400)
    come_back(world["b"])
    world.run(400)
    assert has_the_rest(world["c"])


def test_a_liar_cannot_make_its_peers_skip_the_lines_of_an_origin_that_is_only_away():
    world = begin(RING, "crash:3", "abcd")
    world.partition([(one, other) for one in "ab" for other in "cd"])
    sent = [b"%d" % number for number in range(10)]
    for payload in sent:
        world["a"].broadcast(payload)
    world.run(1)
    (used,) = world["b"].machine.streams
    last = world["b"].machine.streams.last(used)
    world["a"].stop()
    liar = turn(world, "b", 2)
    world.partition([])
    change(world, BRACHA, TWO, SEVEN, seconds=400)
    assert is_sealed(world, "cd")
    liar.say("cdefg", Report([(used.id, 9, 10)]), last)
    world.run(60)
    come_back(world["a"])
    world.run(30)
    assert [(payloads(node), missed(node)) for node in world.nodes] == [(sent, 0)] * 6


def test_pruning_just_after_a_skip_keeps_the_signature_that_shows_how_far_it_went():
    assert simulate(400116, frozenset({3, 7, 8, 12, *range(16, 22)}), ChangingRun)["missed"]


def tell_some_of_a_gap(fault, names, told):
    """The last member lies, and has not handed over. Returns its claim to have pruned five slots."""
    world = begin(BRACHA, fault, names)
    liar, claimed = turn(world, names[-1], 1, 2), stream(names[-1])
    change(world, BRACHA, fault, names)
    last = Last(claimed, 4, world.signed(claimed, 4, value(1, b"x")))
    liar.say(told, Report([(claimed, 5, 5)]), last)
    return world, liar, last


@pytest.mark.parametrize("is_carried", [False, True])
@pytest.mark.parametrize(
    ("fault", "names", "told"), [(ONE, "abcd", "a"), (TWO, SEVEN, "ab"), (TWO, SEVEN, "abc")]
)
def test_a_liar_that_tells_only_some_of_a_gap_splits_nothing(fault, names, told, is_carried):
    world, liar, last = tell_some_of_a_gap(fault, names, told)
    liar.say(told[0], replace(last, endorsed=5))
    world.run(30)
    following = replace(read_value(value(2, b"open")), after=((last.stream, 5),))
    if is_carried:
        raw = world.signed(last.stream, 5, following)
        following = Value.of(bytes(TAG.size), 1, Parcel(last.stream, 5, raw, read_value(raw), b"").packed())
    liar.vote(names[:-1], StreamName(2, 0, CARRY * is_carried, liar.name).id, 0, A, following)
    world.run(30)
    assert len({(missed(node), *payloads(node)) for node in world.nodes}) == 1


def test_a_gap_that_one_has_skipped_is_skipped_by_all_though_its_other_endorser_restarts():
    world, liar, last = tell_some_of_a_gap(ONE, "abcd", "")
    world["c"].stop()
    liar.say("a", Report([(last.stream, 5, 5)]))
    liar.say("b", Report([(last.stream, 5, 5)]), last)
    assert world.until(lambda: last.stream in world["b"].machine.streams.by_id, step=0.001)
    world.reset("b", "d")
    assert world.until(lambda: missed(world["a"]))
    world["b"].crash()
    for name in "bc":
        world[name].start()
    world.run(30)
    assert [missed(node) for node in world.nodes] == [5] * 3
