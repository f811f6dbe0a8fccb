"""What a member charges a peer for, whom it blames, and what it does about a false first start."""

import itertools
import os

import pytest

from rbfoundry.controller.events import Delivery
from rbfoundry.controller.machine.wire import Again, encode
from testbed.controller.groups import HEARSAY
from tests.controller.epochs_rig import BRACHA, ONE, RING, change
from tests.controller.test_scenarios import A, C, group, stream, value


def test_a_request_that_yields_nothing_is_charged_for_its_time():
    world = group(HEARSAY, ONE, "e", names="abcde")
    world["e"].vote("a", stream("e"), 5, A, value(1, b"open"))
    world.run(1)
    machine = world["a"].machine
    outbox = machine.peers["e"].outbox
    outbox._world = outbox._world._replace(thread_time=itertools.count().__next__)
    machine.receive("e", encode([Again(stream("e"), 0, 5)]))
    assert machine.flush().served["e"] >= 1


@pytest.mark.parametrize(("text", "names_the_sender"), [(HEARSAY, False), (BRACHA, True)])
def test_junk_is_blamed_on_its_sender_only_where_no_correct_member_repeats_it(text, names_the_sender):
    world = group(text, ONE, "b", names="abcde", vote_bytes=10_000)
    for slot in range(200, 220):
        world["b"].vote("e", stream("a"), slot, C, value(slot, os.urandom(500)))
    world.run(2)
    assert [alarm.startswith("b has sent") for alarm in world["e"].alarms] == [names_the_sender]


@pytest.mark.parametrize("peers_restart", [False, True])
def test_a_first_start_after_a_lost_disk_is_refused_before_anything_is_delivered_again(peers_restart):
    world = group(BRACHA, ONE, names="abcd")
    world["a"].broadcast(b"pulse")
    world.run(2)
    node = world["d"]
    node.crash()
    node.put_disk_back()
    for peer in world.nodes[:3] if peers_restart else ():
        peer.crash()
        peer.start()
    node.start(first_start=True)
    with pytest.raises(RuntimeError, match="not a first start"):
        world.run(5)
    node.crash()
    node.start()
    world.run(5)
    assert [isinstance(event, Delivery) for event in node.events] == [True, False]


def test_a_false_first_start_in_a_later_epoch_repeats_no_delivery_and_no_position():
    world = group(BRACHA, ONE, names="abcd")
    world["a"].broadcast(b"pulse")
    world.run(2)
    node = world["d"]
    node.crash()
    node.put_disk_back()
    change(world, BRACHA, ONE, "abcd")
    node.move()
    node.start(first_start=True)
    world.run(5)
    assert [isinstance(event, Delivery) for event in node.events] == [True, False]
    assert node.events[0].position != node.events[1].position


def test_a_false_first_start_repeats_nothing_though_a_peer_that_never_met_the_member_connects_first():
    world = group(RING, "crash:2", names="abcd")
    world["a"].broadcast(b"pulse")
    world.run(2)
    for name in "cd":
        world[name].crash()
        world[name].put_disk_back()
    world["c"].start()
    world.run(5)
    world.partition(["ad", "bd"])
    world["d"].start(first_start=True)
    world.run(1)  # the longest pause between two attempts to connect
    world.partition([])
    with pytest.raises(RuntimeError, match="not a first start"):
        world.run(5)
    assert len(world["d"].events) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a true first start would look the same")
def test_a_false_first_start_repeats_nothing_though_every_peer_that_met_the_member_is_down():
    world = group(RING, "crash:3", names="abcd")
    world.partition(["cd"])
    world["c"].crash()
    world["c"].put_disk_back()
    world["c"].start()
    world["a"].broadcast(b"pulse")
    world.run(5)
    for name in "abd":
        world[name].crash()
    world["d"].put_disk_back()
    world.partition([])
    world["d"].start(first_start=True)
    world.run(5)
    assert [isinstance(event, Delivery) for event in world["d"].events] != [True, True]
