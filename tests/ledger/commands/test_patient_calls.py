"""Hundreds of workers may wait in the leader's queue, so one that is in no hurry must seldom ask after it."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from rbfoundry.ledger.state import Outcome
from rbfoundry.ledger.timing import WATCH_SECONDS
from rbfoundry.net import ledger_client
from rbfoundry.net import ledger_wire as wire
from tests.ledger.replicas import rig, trial

__all__ = ["rig"]


@pytest.mark.parametrize("mode", ["bulk", "yields"])
@trial
async def test_a_queued_command_asks_who_leads_only_beside_an_urgent_one(rig, client, mode):
    asked, saved = asyncio.Event(), asyncio.Event()

    async def leader(request, *_):
        if isinstance(request, wire.Locate):
            asked.set()
            return wire.Redirect(0)
        await saved.wait()
        return Outcome()

    client.channels[0].call = leader
    client.directory.follow = client.directory.until_told = AsyncMock()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ledger_client, "PATIENT_WATCH_SECONDS", 3600, raising=False)
        queued = asyncio.create_task(client.submit(b"", **{mode: True}))
        await asyncio.sleep(3 * WATCH_SECONDS)
        assert not asked.is_set()
        urgent = asyncio.create_task(client.submit(b""))
        await asyncio.wait_for(asked.wait(), 60)
        saved.set()
        await asyncio.gather(queued, urgent)
