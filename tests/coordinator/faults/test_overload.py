"""A coordinator with far too much to do is slow, but keeps the lead and serves every reader."""

import asyncio
import gc
import time
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.coordinator import garbage
from rbfoundry.coordinator.serving.service import Service
from rbfoundry.system import timeouts


@pytest.mark.parametrize(("size", "is_searched"), [(50_000, False), (1000, True)])
async def test_memory_that_open_work_explains_is_not_searched_for_garbage(monkeypatch, size, is_searched):
    rounds = iter([size] * 4)
    monkeypatch.setattr(garbage, "SWEEPS_A_ROUND", 1)
    monkeypatch.setattr(garbage, "_resident_bytes", lambda: 1 << 30)
    monkeypatch.setattr(garbage, "gc", collector := Mock(gc))
    with suppress(RuntimeError):  # The sizes have run out.
        await garbage.sweep(rounds.__next__, lambda: False)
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
