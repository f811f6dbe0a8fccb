"""A start learns its own past before it confirms anything."""

import pytest

from testbed.controller.world import World


def sent(world, label, payload):
    return next(each for each in world.record.programs[label].sent if each.payload == payload)


@pytest.mark.parametrize("urgent", [False, True])
def test_nothing_is_signed_in_an_epoch_that_is_known_to_be_closed(urgent):
    world = World.running("pair")
    world.send("a", urgent=urgent)
    copy = world["a"].backup()
    world.send("a", 5, urgent=urgent)
    world.change("crash-3", "abc")
    world.rest()
    world.change(close=True)
    world.rest()
    world.lose_folder("a", copy)
    world.cut("a")
    world.start("a")
    [line] = world.send("a", urgent=urgent, gap=6)
    assert sent(world, "a", line).line is None
    world.rest()
    assert all(line in world.got(label) for label in "abc")
