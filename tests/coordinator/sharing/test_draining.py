"""A draining worker finishes what it holds, and takes nothing more."""

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import CancelCheck
from rbfoundry.catalog.records import CheckJob
from rbfoundry.cluster.messages import BorrowHosts, Orders
from rbfoundry.coordinator import timing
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


def drain(world, *names):
    poll = world.poll
    world.poll = lambda name, seconds: replace(poll(name, seconds), draining=name in names)
    world.run(TICK)


def test_it_hosts_its_own_check_and_hands_that_back_if_it_needs_workers_that_all_drain():
    world = World(2)
    world.check("large")
    world.run(TICK)
    (director,) = world.holders(CheckJob)
    drain(world, "w0", "w1")
    ask = BorrowHosts(director, 9, "large", "space")
    assert len(world.scheduler.lend(ask, world.now)) == 1
    world.run(TICK)
    assert [one.name for one in world.scheduler.workers.values() if one.lent_to] == [director]
    assert not world.scheduler.lend(replace(ask, least=2), world.now)
    world.run(TICK)
    assert {one.doing for one in world.overview().workers} == {"drained"}
    assert [job.id for job in world.jobs] == ["large"]


def test_it_does_not_count_for_the_lead_and_is_awaited_as_a_host_no_longer_than_an_absent_one():
    drain(world := World(3), "w0")
    assert world.overview().fit == {"w1", "w2"} and world.scheduler.hosts == 3
    world.run(timing.AWAY + 1)
    assert world.scheduler.hosts == 2
