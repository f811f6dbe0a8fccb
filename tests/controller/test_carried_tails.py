"""One member alone has a sealed epoch's values, and has pruned the first of them."""

import pytest

from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.signatures import Parcel
from rbfoundry.controller.machine.wire import CARRY, TAG, Status, StreamName, Value, read_value
from tests.controller.epochs_rig import BRACHA, ONE, RING, begin, change, come_back, is_sealed, turn
from tests.controller.test_scenarios import A, payloads, value


def counted(node):
    return sum(event.count for event in node.events if isinstance(event, Missed)) + len(payloads(node))


def leave_with_a(*lives):
    """Only a hears what d sends in each of its lives. Both are then down."""
    world = begin(RING, "crash:3", "abcd", history_bytes=20_000)
    world.partition([(one, other) for one in "ad" for other in "bc"])
    for lines in lives:
        world["d"].stop()
        world["d"].start()
        for line in lines:
            world["d"].broadcast(line)
            world.run(0.02)
        world.run(5)
    for name in "ad":
        world[name].stop()
    world.partition([])
    return world


def test_a_later_stream_is_not_carried_ahead_of_one_whose_start_must_be_skipped():
    world = leave_with_a([b"%d" % number for number in range(100)], [b"last"])
    change(world, BRACHA, ONE, "abce", seconds=400)
    come_back(world["a"])
    world.run(60)
    assert [(counted(node), payloads(node)[-2:]) for node in map(world.__getitem__, "bce")] == [
        (101, [b"99", b"last"])
    ] * 3


@pytest.mark.parametrize("is_disputed", [False, True])
def test_a_liars_parcel_that_fills_the_pruned_slot_hides_nothing(is_disputed):
    world = leave_with_a([line.ljust(12_000) for line in (b"first", b"second")])
    liar = turn(world, "d", 1, 2)
    liar.status = Status(2, False, ["a"], b"", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=400)
    assert is_sealed(world, "bc")
    come_back(world["a"])
    world.run(30)
    (used,) = world["a"].machine.streams.by_origin["d"]
    assert used.floor == 1
    raw, rival = (world.signed(used.id, 0, value(1, text)) for text in (b"other", b"third"))
    packed = Parcel(used.id, 0, raw, read_value(raw), b"", rival if is_disputed else b"").packed()
    liar.vote("abc", StreamName(2, 0, CARRY, "d").id, 0, A, Value.of(bytes(TAG.size), 1, packed))
    world.run(60)
    assert [counted(node) for node in world.nodes] == [3] * 3
