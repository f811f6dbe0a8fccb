"""A host that cannot allocate what its limit allows costs a check time, and no more."""

from unittest.mock import Mock

import pytest

from rbfoundry.check.store import NO_MEMORY
from testbed.shard.simulator import World
from testbed.shard.spaces import GRAPH
from tests.shard.runs import SPACES, assert_like_one_process, half_way


def starve(world, addresses):
    for address in addresses:
        holding = world.shards[address].holding
        holding.work = holding.insert = Mock(side_effect=MemoryError)


@SPACES
@pytest.mark.parametrize("short", [1, 2])
def test_the_other_hosts_finish_the_check(job, short):
    world = World(job, 3)
    half_way(world, lambda: starve(world, world.addresses[:short]))
    assert_like_one_process(world)


def test_the_check_says_so_if_all_are_short():
    world = World(GRAPH, 3)
    half_way(world, lambda: starve(world, world.addresses))
    assert world.run().detail.endswith(NO_MEMORY)
