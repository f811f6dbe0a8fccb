"""Open bugs of a cluster that has a backlog. Each test counts one cause, on a small scale."""

import asyncio
import time
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import DEFAULT, AsyncMock, Mock, patch

from rbfoundry.catalog import commands as c
from rbfoundry.coordinator import process, slices, timing
from rbfoundry.coordinator.scheduler import Scheduler
from rbfoundry.coordinator.serving import service
from rbfoundry.system import timeouts
from rbfoundry.worker import pace, session
from tests.catalog.bench import Bench
from tests.coordinator.for_networks import UNEVEN, Networked
from tests.coordinator.world import TICK
from tests.open_bugs import expect, open_bug


async def test_a_token_is_tested_while_the_scheduler_takes_in_a_backlog(monkeypatch):
    """Only the scheduler's steps move the clock, so a busy machine cannot use up the limit."""

    async def query(message, **_):
        await asyncio.sleep(0)
        return bench.ask(message)

    async def healthy(*_, **__):
        return Mock(lost=False)

    def never_ending_page(*_):
        nonlocal now
        is_behind.set()
        while True:
            now += 0.001
            yield

    bench, is_behind, loop = Bench(), asyncio.Event(), asyncio.get_running_loop()
    now = time.monotonic()
    clock = SimpleNamespace(**dict.fromkeys(("monotonic", "thread_time", "perf_counter"), lambda: now))
    for module in process, service, slices:
        monkeypatch.setattr(module, "time", clock)
    with patch.multiple(process, Credentials=DEFAULT, CatalogClient=DEFAULT):
        coordinator = process.Coordinator(1, SimpleNamespace(credentials=None, coordinators=()))
    with patch.multiple(service, Tokens=DEFAULT, CatalogClient=DEFAULT):
        served = service.Service(coordinator)
    coordinator.catalog.query, coordinator.catalog.ledger.health = query, healthy
    coordinator.scheduler = Scheduler(bench.epoch, time.monotonic())
    monkeypatch.setattr(Scheduler, "update", never_ending_page)
    monkeypatch.setattr(timeouts, "LEDGER_CALL", 0.2)
    with patch.object(loop, "time", clock.monotonic):
        following = asyncio.gather(coordinator._follow(), coordinator._follow_revocations())
        try:
            await is_behind.wait()
            until = now + 10 * service.REVOCATION_SECONDS
            while (called := now) < until:
                await served.catch_up()
                assert coordinator.read_at >= called - service.REVOCATION_SECONDS
                await asyncio.sleep(0)
        finally:
            following.cancel()
            await asyncio.gather(following, return_exceptions=True)


async def test_a_task_does_not_stand_still_while_its_read_waits_at_a_ledger_that_answers(monkeypatch):
    async def query(message, **_):
        is_queued.set()
        await asyncio.Event().wait()

    clock, is_queued, loop = Mock(monotonic=lambda: now), asyncio.Event(), asyncio.get_running_loop()
    now = loop.time()
    for module in pace, session:
        monkeypatch.setattr(module, "time", clock)
    pace.adopt(task_pace := pace.Pace())
    worker = session.Session(Bench().stamp, SimpleNamespace(query=query, ledger=AsyncMock()), Counter())
    with patch.object(loop, "time", clock.monotonic):
        reading = asyncio.create_task(worker.query(c.GetGroup("r")))
        await is_queued.wait()
        for _ in range(round(2 * timing.LEASE / 0.01)):
            now += 0.01
            await asyncio.sleep(0)
        _, still = task_pace.read()
        assert not (reading.done() or worker.is_stalled)
    reading.cancel()
    with suppress(asyncio.CancelledError):
        await reading
    assert still < timing.SILENT


@open_bug("search-overruns-its-time")
def test_a_lone_search_on_a_network_takes_its_time_once():
    world = Networked(workers=1)
    world.search("r", network=UNEVEN, seconds=8)
    assert len(world.ask(c.GetGroup("r")).record.origins.by_problem()) > 2
    while not world.request("r").closed:
        assert world.now < 600
        world.run(TICK)
    expect(world.now <= 12, f"a search for 8 s took {world.now} s on the scripted clock")
