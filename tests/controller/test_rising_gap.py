"""An endorser must not fall silent because a liar raises its claim once a sync."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.machine.wire import Last, Report, StreamName, read_value
from tests.controller.epochs_rig import BRACHA, TWO, begin, change, turn
from tests.controller.test_lone_pruner import missed
from tests.controller.test_scenarios import SEVEN, A, payloads, stream, value


@pytest.mark.parametrize("rises", [False, True])
def test_a_liar_that_keeps_raising_its_gap_at_one_endorser_splits_nothing(rises):
    world = begin(BRACHA, TWO, SEVEN)
    second, liar, claimed = turn(world, "f", 1, 2), turn(world, "g", 1, 2), stream("g")
    change(world, BRACHA, TWO, SEVEN)
    world.sync_seconds = lambda name: 0.02

    def claim(told, count):
        last = Last(claimed, count - 1, world.signed(claimed, count - 1, value(1, b"x")))
        liar.say(told, Report([(claimed, count, count)]), last)

    world.partition(["bd", "be"])
    world.run(1)
    claim("abc", 5)
    second.say("a", Report([(claimed, 5, 5)]))
    assert world.until(lambda: missed(world["a"]))
    following = replace(read_value(value(2, b"open")), after=((claimed, 5),))
    liar.vote("abcde", StreamName(2, 0, 0, "g").id, 0, A, following)
    for step in range(3000):
        claim("b", 6 + step * rises)
        if step == 20:
            world.partition([])
        world.run(0.01)
    assert [payloads(node) for node in world.nodes] == [[b"open"]] * 5
