"""An origin is believed alone about what it has pruned in a sealed epoch, but only within its share."""

import pytest

from rbfoundry.controller.machine import catchup
from rbfoundry.controller.machine.wire import GENERATIONS, Last, Report
from tests.controller.epochs_rig import BRACHA, ONE, RING, begin, change, turn
from tests.controller.test_handover import carry
from tests.controller.test_scenarios import payloads, stream, value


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
    monkeypatch.setattr(catchup, "LONE_STREAMS", 20)
    assert claim_pruned(RING, "crash:1", 100, 1) == 20


@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:1")], ids=["liars", "crashes"])
def test_a_count_that_no_origin_can_reach_is_not_believed(text, fault):
    assert claim_pruned(text, fault, 100, (1 << 62) - 1) == 0


UNBOUNDED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="that epoch has no last generation")


@pytest.mark.parametrize(
    ("text", "fault"),
    [(BRACHA, ONE), pytest.param(RING, "crash:1", marks=UNBOUNDED)],
    ids=["liars", "crashes"],
)
def test_its_parcels_open_a_bounded_number_of_streams(text, fault):
    world = begin(text, fault, "abcd", history_bytes=2000)
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=400)
    for number in range(catchup.LONE_STREAMS + 50):
        source = stream("d", number)
        carry(world, liar, "abc", source, world.signed(source, 0, value(number + 1, b"x")), slot=number)
        world.run(0.005)
    world.run(5)
    opened = sum(each.name.epoch == 1 for each in world["a"].machine.streams.by_origin["d"])
    assert 0 < opened <= catchup.LONE_STREAMS
