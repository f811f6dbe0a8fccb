"""A program may keep its position when its member gets a new key and an empty folder."""

import pytest

from rbfoundry.core.errors import InputError
from testbed.controller.world import World


def test_a_new_key_refuses_the_old_keys_positions():
    world = World.running("crash-4")
    world.send("a", 3, gap=1)
    position = world.record.programs["d"].events[1].position
    world.change("crash-4", ["a", "b", "c", "d2"])
    world.rest()
    assert len(world.got("d2")) == 3
    with pytest.raises(InputError, match="position"):
        world["d2"].machine.open_reader(position)
