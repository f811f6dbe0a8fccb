"""What health says of a member that lags, or has missed broadcasts."""

from rbfoundry.controller.machine import health
from testbed.controller.network import Throttle
from tests.controller.simulation.test_catching_up import gets_all, gets_the_last, lagging


def test_a_slow_but_sound_catching_up_is_not_called_a_failure():
    world, lines = lagging(keepers="abd", lines=20, size=20_000, share=1 << 20)
    world.throttle("abd", "c", Throttle(8000))
    gets_all(world, lines)
    assert {health.STALLED, health.FETCHING} & set(world["c"].alarms) == {health.FETCHING}


def test_the_warning_of_a_loss_lasts_its_hour_through_a_restart():
    world, lines = lagging(keepers="")
    world.start("c")
    gets_the_last(world, lines, 15)
    world.run(4)
    world.crash("c")
    world["c"].clock_error = 3500
    world.start("c")
    assert health.MISSED in world["c"].health().warnings
    world.run(110)
    assert health.MISSED not in world["c"].health().warnings
