"""The simulator notices steps that let no time pass, and excuses only a liar's own."""

import pytest

from rbfoundry.controller.machine import wire
from testbed.controller.judge.record import Violation
from testbed.controller.timeline import MOST_STEPS_AT_ONCE
from testbed.controller.world import World
from tests.controller.simulation.situations import liar_in


def flooded(is_held):
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    world.hold("d" * is_held, "a")
    for _ in range(2 * MOST_STEPS_AT_ONCE):
        liar.say("a", wire.Received(0))
    return world


def test_a_liars_frames_are_no_livelock():
    flooded(is_held=False).run(0.005)


@pytest.mark.parametrize("is_held", [False, True])
def test_a_liars_frames_excuse_no_other_step(is_held):
    world = flooded(is_held)
    for _ in range(MOST_STEPS_AT_ONCE):
        world.timeline.after(0, world["a"].wake)
    with pytest.raises(Violation, match="livelock"):
        world.run(0.005)
