"""A removed member's broadcast that comes long after the seal is replayed, whatever the clock says."""

import pytest

from rbfoundry.controller.events import Delivery, Replayed
from tests.controller.epochs_rig import RING, begin, change, is_sealed


@pytest.mark.parametrize(
    ("seconds", "clock", "kind"), [(5, 0, Delivery), (100, 0, Replayed), (100, -300, Replayed)]
)
def test_a_member_that_is_down_after_the_seal(seconds, clock, kind):
    world = begin(RING, "crash:1", "abcd")
    world.isolate("b")
    world["d"].broadcast(b"pulse")
    change(world, RING, "crash:1", "abc", seconds=15)
    world.partition([])
    assert world.until(lambda: is_sealed(world, "b"), step=0.001)
    world["b"].stop()
    assert not world["b"].events
    world.run(seconds)
    world["b"].clock_offset = clock
    world["b"].position = 0
    world["b"].start()
    world.run(10)
    assert [type(event) for event in world["b"].events] == [kind]
