"""What can still go wrong, although another runtime could prevent it. docs/known-issues.md lists these."""

import pytest

from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    INIT,
    listed_stream,
    set_moods,
)
from testbed.streams.judge.record import DELIVERY, REPLAYED, Violation
from testbed.streams.world import World

pytestmark = pytest.mark.xfail(strict=True, raises=(AssertionError, Violation), reason="a known issue")


def test_a_liar_that_stays_in_the_group_does_not_hold_up_a_closing():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.mute)
    world.change()
    world.run(6 * A_WHILE)
    assert world["a"].health().closed == 2


def test_a_liars_open_slot_does_not_keep_an_emptied_member_recovering():
    world = World.running("mixed-6", liars="f")
    set_moods(world, lies.idle)
    world["f"].vote("a", world["f"].forge(listed_stream(world, world["f"])), INIT)
    world.run(1)
    world.restore("a")
    world.run(6 * A_WHILE)
    assert world["a"].health().states["a"] == "up"


def test_a_command_that_was_sent_during_a_restart_is_new_though_its_origin_has_died():
    world = World.running("crash-4")
    reader = world.add_reader("b", "bridge")
    world.crash("b")
    world.run(1)
    world.send("a", urgent=True, lifetime=3600, wait=1)
    world.kill("a")
    world.start("b")
    world.run(A_WHILE)
    assert [event.kind for event in reader.facts.events] == [DELIVERY]


def test_among_liars_a_command_that_was_sent_while_a_disk_was_replaced_is_new():
    world = World.running("liar-4")
    reader = world.add_reader("b", "bridge")
    world.crash("b")
    world.run(1)
    world.send("a", urgent=True, lifetime=3600, wait=1)
    world.restore("b")
    world.run(A_WHILE)
    assert [event.kind for event in reader.facts.events] == [DELIVERY]


def test_a_position_that_is_restored_with_an_image_of_the_last_run_repeats_no_command():
    world = World.running("crash-4")
    keeper = world.add_reader("b")
    world.send("a", wait=1)
    image, position = world["b"].backup(), keeper._position
    world.send("a", urgent=True, lifetime=3600, wait=1)
    world.crash("b")
    keeper._position = position
    world.restore("b", image)
    world.run(A_WHILE)
    assert [event.kind for event in keeper.facts.events] == [DELIVERY, DELIVERY, REPLAYED]


def test_a_command_in_an_open_slot_is_new_though_a_connection_has_ended_before_its_first_word():
    """Both ends dial after a start, and one connection replaces the other."""
    world = World.running("crash-4")
    reader = world.add_reader("b", "bridge")
    world.crash("b")
    world.send("a", urgent=True, lifetime=3600, wait=0.1)
    world["c"].machine.connect(world["b"].key.public)
    world["c"].machine.disconnect(world["b"].key.public)
    world.start("b")
    world.run(A_WHILE)
    assert [event.kind for event in reader.facts.events] == [DELIVERY]
