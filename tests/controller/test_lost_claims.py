"""A member stops waiting for values that nobody has any more."""

import pytest

from rbfoundry.controller.machine.health import MISSED
from tests.controller.epochs_rig import RING, begin, change
from tests.controller.test_scenarios import payloads


def hear_of_pruning(world, holder, hearer):
    """The holder goes down just as its report has arrived, so nobody has seen a signed value."""
    world.partition((holder, name) for name in world.parties if name not in (holder, hearer))
    assert world.until(lambda: any(each.overtaken for each in world[hearer].machine.streams), step=0.0001)
    world[holder].crash()


def prune_alone(world, name):
    for number in range(12):
        world[name].broadcast(b"%d" % number)
    world.run(2)


def is_well(node):
    health = node.machine.health()
    return health.members[node.name] == "up" and not health.warnings


@pytest.mark.parametrize("meets_again", [True, False])
def test_what_was_pruned_and_then_lost_with_its_only_disk_holds_up_no_later_line(meets_again):
    world = begin(RING, "crash:3", "abcd", history_bytes=3000)
    world.isolate("c")
    prune_alone(world, "c")
    hear_of_pruning(world, "c", "d")
    world.partition([] if meets_again else [("c", "d")])
    world["c"].put_disk_back()
    world["c"].start()
    world["c"].broadcast(b"later")
    world.run(30)
    assert all(payloads(world[name]) == [b"later"] for name in "abd")
    assert is_well(world["d"])


def test_a_holder_that_was_only_away_is_heard_when_it_returns():
    world = begin(RING, "crash:3", "abcd", history_bytes=3000)
    world.isolate("c")
    prune_alone(world, "c")
    hear_of_pruning(world, "c", "d")
    world.run(30)
    world["c"].start()
    world.run(30)
    missed, *events = world["d"].events
    assert [event.payload for event in events] == [b"%d" % number for number in range(missed.count, 12)]
    assert events and world["d"].machine.health().warnings == [MISSED]


def test_a_member_is_not_behind_for_what_only_removed_members_and_a_lost_disk_had():
    world = begin(RING, "crash:3", "abcdefg", history_bytes=3000)
    world.partition((one, other) for one in "aefg" for other in "bcd")
    change(world, RING, "crash:3", "abcdhij", movers="bcd")
    world.partition((one, other) for one in "aefg" for other in "bcdhij")
    world.run(400)
    prune_alone(world, "e")
    for name in "efgj":
        world[name].crash()
    world["a"].move()
    hear_of_pruning(world, "a", "b")
    world["a"].put_disk_back()
    world["a"].start()
    world.partition([])
    world.run(30)
    assert is_well(world["b"])
