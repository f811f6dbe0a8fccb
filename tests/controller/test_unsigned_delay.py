"""An epoch without signers delivers only what is stable, so its members report at once."""

import pytest

from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE
from tests.controller.test_scenarios import payloads


def test_a_line_does_not_wait_for_the_next_round_of_reports():
    world = World(0, BRACHA, ONE, "abcd", signs=False).start()
    assert world.settle()
    for number in range(1, 11):
        world["a"].broadcast(b"alarm")
        world.run(0.04)
        assert [len(payloads(node)) for node in world.nodes] == [number] * 4


def delay_after_a_restart(signs):
    """Of a line of a, while d is down and each link takes 30 ms."""
    world = World(0, BRACHA, ONE, "abcd", signs=signs).start()
    assert world.settle()
    world.delay = lambda *_: 0.03
    for name in "ad":
        world[name].stop()
    world["a"].start()
    world.run(10)
    began = world.now
    world["a"].broadcast(b"alarm")
    assert world.until(lambda: payloads(world["b"]), step=0.001)
    return world.now - began


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its origin must first ask for witnesses")
def test_nor_does_it_take_a_tenth_of_a_second_more_while_a_member_is_down():
    assert delay_after_a_restart(signs=False) <= delay_after_a_restart(signs=True) + 0.1
