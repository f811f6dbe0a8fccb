"""A member that joins a group whose first epoch had no signers, long after all its members closed that."""

import pytest

from testbed.controller.world import World
from tests.controller.epochs_rig import RING, change, turn
from tests.controller.test_scenarios import payloads, stream, value


@pytest.mark.parametrize("one_is_down", [False, True])
def test_a_removed_member_cannot_forge_to_it_in_the_unsigned_epoch(one_is_down):
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world.signs = True
    change(world, RING, "crash:3", "abcd")  # the manual's step, with every member up
    if one_is_down:
        world["b"].crash()
    change(world, RING, "crash:3", "abcde")
    world["e"].stop()
    change(world, RING, "crash:3", "abde")
    turn(world, "c", 3).claims[stream("a", 5)] = value(1, b"OPEN")
    world["e"].start()
    world.run(30)
    assert not payloads(world["e"])
