"""A coordinator with far too much to do is slow, but keeps the lead and serves every reader."""

import asyncio
import gc
import time
import weakref
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry import api
from rbfoundry.api.batches import SentPart
from rbfoundry.catalog import commands as c
from rbfoundry.coordinator import garbage
from rbfoundry.coordinator.serving.parts import MOST_PARTS_EACH, Parts, StillSaving
from rbfoundry.coordinator.serving.service import Service
from rbfoundry.net.followers import YIELDS
from rbfoundry.system import timeouts


@pytest.mark.parametrize(("most", "is_searched"), [(50_000, False), (1000, True)])
async def test_memory_that_open_work_explains_is_not_searched_for_garbage(monkeypatch, most, is_searched):
    rounds = iter([most, 1000, 1000])
    monkeypatch.setattr(garbage, "LOOK_SECONDS", 0)
    monkeypatch.setattr(garbage, "_resident_bytes", lambda: 1 << 30)
    monkeypatch.setattr(garbage, "gc", collector := Mock(gc))
    with suppress(RuntimeError):  # The sizes have run out.
        await garbage.sweep(rounds.__next__)
    assert (() in (call.args for call in collector.collect.mock_calls)) == is_searched


@pytest.mark.parametrize("is_heard", [True, False])
async def test_a_read_keeps_its_place_in_the_queue_while_the_ledger_answers_others(monkeypatch, is_heard):
    async def query(message, wait=0.0, timeout=None):
        try:
            return await asyncio.wait_for(asyncio.sleep(0.2 if is_heard else 3600, "served"), timeout)
        except TimeoutError:
            raise api.Unavailable("the ledger did not answer") from None

    monkeypatch.setattr(timeouts, "LEDGER_CALL", 0.02)
    service = Service.__new__(Service)
    service._coordinator = SimpleNamespace(read_at=time.monotonic() + 3600 * is_heard)
    service._catalog, service._require_a_ledger = SimpleNamespace(query=query), AsyncMock()
    with nullcontext() if is_heard else pytest.raises(api.Unavailable, match="did not answer"):
        assert await service._call(c.GetTotals()) == "served"


async def test_a_part_that_is_sent_again_while_it_waits_is_one_command_and_parts_have_a_bound(monkeypatch):
    async def save(command):
        commands.append((command.id, YIELDS.get()))
        await is_saving.wait()
        return command.id

    monkeypatch.setattr(timeouts, "LEDGER_CALL", 0.001)
    commands, is_saving, parts, part = [], asyncio.Event(), Parts(save), SentPart(())
    names = [f"b{number}" for number in range(MOST_PARTS_EACH)]
    for name in names * 2:
        with pytest.raises(StillSaving):
            await parts.submit("ada", name, part)
    with pytest.raises(api.Unavailable, match="too many"):
        await parts.submit("ada", "one-more", part)
    monkeypatch.setattr(timeouts, "LEDGER_CALL", 60)
    waiting = asyncio.gather(parts.submit("ada", "b0", part), parts.submit("bob", "his", part))
    await asyncio.sleep(0)
    is_saving.set()
    assert await waiting == ["b0", "his"] and commands == [(name, True) for name in [*names, "his"]]


async def test_a_read_leaves_no_cycle_that_holds_its_reply():
    async def query(*_):
        return {"a page"}

    service = Service.__new__(Service)
    service._catalog = SimpleNamespace(query=query)
    gc.disable()
    try:
        reply = weakref.ref(await asyncio.create_task(service._call(c.GetTotals())))
        await asyncio.sleep(0)
        assert reply() is None
    finally:
        gc.enable()
