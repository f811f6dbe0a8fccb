"""Members that show each other as `up` have the past, so the operator may close or replace them at once."""

import pytest

from testbed.controller import outages, relapses
from testbed.controller.world import World

ONCE_FAILED = {
    "a member that was closed as it became `up` believed a removed key": (relapses, 700055591),
    "one of a new pair took the old history, and died before it had offered it": (outages, 700100562),
    "two took the old history, and turned liars before they had offered it": (relapses, 700051570),
}


@pytest.mark.parametrize("fault", ONCE_FAILED)
def test_a_seed_that_once_failed(fault):
    mode, seed = ONCE_FAILED[fault]
    assert mode.simulate(seed)["delivery"]


def test_a_member_that_is_up_has_the_old_history_that_its_partner_took_from_a_removed_one():
    world = World()
    world.certify("pair", "ab")
    world.convert({"a": 3, "b": 3})
    world.start("ab")
    world.rest()
    world.certify("pair", "cd")
    world.cut("d", "ab")
    world.start("cd")
    world.run_until(world.all_are_up)
    world.crash("c")
    assert [each.payload for each in world["d"].program.facts.imported] == [b"1", b"2", b"3"]
