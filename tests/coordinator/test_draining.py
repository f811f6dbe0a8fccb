"""A draining worker finishes what it holds, and takes nothing more."""

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import CancelCheck
from rbfoundry.catalog.records import CheckJob
from rbfoundry.net import timing
from rbfoundry.net.messages import BorrowHosts, Orders
from tests.coordinator.world import TICK, World


def test_it_keeps_its_check_but_gets_no_search_job_or_shard_until_that_is_undone():
    world, draining = World(1), {"w0"}
    world.submit("r", seconds=99)
    world.check("long")
    world.run(TICK)
    held, poll = world.orders["w0"], world.poll
    assert held.search and held.jobs
    world.poll = lambda name, seconds: replace(poll(name, seconds), draining=name in draining)
    world.check("next", "bob")
    world.run(2 * timing.LEASE)
    assert world.orders["w0"] == Orders(None, held.jobs)
    assert not world.scheduler.lend(BorrowHosts("w1", 9, "next", "space"), world.now)
    assert world.overview().workers[0].doing == "check, draining"
    world.do(CancelCheck("long", api.Engineer("ada")))
    world.run(TICK)
    assert world.overview().workers[0].doing == "drained" and "drain" in world.overview().warnings[0]
    draining.clear()
    world.run(TICK)
    assert world.sizes() and world.job("w0", CheckJob).id == "next"
