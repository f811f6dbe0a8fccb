"""A coordinator that is cut off from the ledger stops directing once it hears of its successor."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rbfoundry.catalog.records import Stamp
from rbfoundry.coordinator import process
from rbfoundry.net import messages as m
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
    assert world.scheduler.seats["w0"].heard == world.now
