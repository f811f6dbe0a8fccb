"""A coordinator that is cut off from the ledger stops directing once it hears of its successor."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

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
