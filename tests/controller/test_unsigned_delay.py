"""An epoch without signers delivers only what is stable, so its members report at once."""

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
