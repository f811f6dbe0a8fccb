"""A coordinator that is cut off from the ledger stops directing once it hears of its successor."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import Stamp
from rbfoundry.cluster import messages as m
from rbfoundry.coordinator import process, timing
from rbfoundry.net.credentials import Role
from rbfoundry.net.transport import Refused
from tests.coordinator.world import World


@pytest.mark.parametrize("teller", [Role.WORKER, Role.COORDINATOR])
@pytest.mark.parametrize("same_ledger", [True, False])
def test_only_a_later_epoch_of_its_own_ledger_deposes_it(monkeypatch, teller, same_ledger):
    for name in ("Credentials", "CatalogClient"):
        monkeypatch.setattr(process, name, lambda *_: None)
    world = World(0)
    lead = m.Lead(world.identity if same_ledger else "another", world.epoch + 1)
    message = m.Poll(Stamp("w", "life", 9), (), "", 0, lead=lead) if teller is Role.WORKER else m.Alive(lead)

    async def run():
        coordinator = process.Coordinator(1, SimpleNamespace(credentials=None, coordinators=()))
        coordinator.scheduler = world.scheduler
        coordinator._informed.set()
        with contextlib.suppress(Refused):
            await coordinator._handle(message, SimpleNamespace(role=teller))
        return coordinator.scheduler

    assert (asyncio.run(run()) is None) == same_ledger


async def test_a_worker_that_hears_no_answers_is_answered_at_once_and_counts_as_silent(monkeypatch):
    for name in ("Credentials", "CatalogClient"):
        monkeypatch.setattr(process, name, lambda *_: None)
    world = World(1)
    coordinator = process.Coordinator(1, SimpleNamespace(credentials=None, coordinators=()))
    coordinator.scheduler, poll = world.scheduler, replace(world.poll("w0"), deaf=True)
    coordinator._informed.set()
    assert await coordinator._handle(poll, SimpleNamespace(role=Role.WORKER)) == m.Polled(poll.seen)
    assert world.scheduler.workers["w0"].heard == world.now


@pytest.mark.parametrize("early", [True, False])
def test_a_new_coordinator_fences_a_worker_whose_lease_the_last_one_ended(early):
    world = World(2)
    world.silent = {"w1"}
    world.run(timing.LEASE + 1)
    world.fail_over()
    if early:
        world.scheduler.heard(world.poll("w1"), world.now)
    world.run(0)
    assert world.scheduler.heard(world.poll("w1"), world.now)[0] is None
    assert world.scheduler.workers.keys() == {"w0"}


async def test_a_worker_of_the_last_release_is_named_until_it_has_gone(monkeypatch):
    for name in ("Credentials", "CatalogClient"):
        monkeypatch.setattr(process, name, lambda *_: None)
    monkeypatch.setattr(process, "time", SimpleNamespace(monotonic=lambda: world.now, thread_time=float))
    world = World(1)
    coordinator = process.Coordinator(1, SimpleNamespace(credentials=None, coordinators=()))
    coordinator.scheduler = world.scheduler
    coordinator._informed.set()
    sent = ["Poll6", Stamp("old", "life", 9), ["build"], "m:1", 0, "", [], {}, {}, False, {}, False]
    poll = msgspec.msgpack.decode(msgspec.msgpack.encode(sent), type=m.ToCoordinator)
    with pytest.raises(Refused, match="upgrade"):
        await coordinator._handle(poll, SimpleNamespace(role=Role.WORKER))
    overview = world.overview()
    assert overview.warnings == ("the workers old run an earlier release and get no work: upgrade them",)
    assert [worker.doing for worker in overview.workers] == ["idle", "old release"]
    world.run(timing.SILENT + 1)
    assert not world.overview().warnings


def test_a_new_coordinator_is_told_nothing_of_workers_that_have_come_and_gone():
    world = World(2)
    gone = tuple(world.do(c.Join(f"gone-{number}", "life")) for number in range(600))
    world.do(c.Report(world.scheduler.epoch, gone))
    changes = world.ask(c.GetChanges(None))
    assert ([stamp.worker for stamp in changes.leases], changes.cursor.listing) == (["w0", "w1"], None)
