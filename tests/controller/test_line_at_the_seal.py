"""A line that only its origin has at a seal is carried at once, since no peer could fetch it."""

from tests.controller.epochs_rig import BRACHA, ONE, RING, begin, change, is_sealed
from tests.controller.test_scenarios import payloads


def test_an_alarm_that_is_confirmed_alone_as_the_rest_seal_does_not_wait_for_seconds():
    world = begin(RING, "crash:3", "abcd")
    world.isolate("a")
    change(world, BRACHA, ONE, "abcd")
    assert is_sealed(world, "bcd")
    world["a"].broadcast(b"alarm", urgent=True)
    world.run(0.1)
    world.partition([])
    world.run(1.5)
    assert all(payloads(world[name]) == [b"alarm"] for name in "abcd")
