"""Clients of the ledger itself: writers that act as workers do, well and badly, and readers that watch.

They judge nothing.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Sequence
from random import Random

from rbfoundry.catalog.commands import GetTotals, Join, ReadVerdicts, SaveVerdicts, ShowKey, Totals
from rbfoundry.catalog.records import Stamp, VerdictRecord, decode, encode
from rbfoundry.chaos import samples
from rbfoundry.chaos.history import (
    CountCall,
    HealthCall,
    JoinCall,
    Mark,
    PageCall,
    Recorder,
    ShowCall,
    WriteCall,
)
from rbfoundry.cluster import ledger_wire as wire
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.cluster.transport import Unreachable
from rbfoundry.ledger.state import Outcome

BUILD, SECOND_BUILD, FAULTY_BUILD, WITHDRAWN_BUILD = (
    f"chaos-{name}" for name in ("first", "second", "faulty", "withdrawn")
)
BATCH = 4
REPEATED_BATCH = 400
"""Repeats fill the log and not the ledger. Once the log is trimmed, an empty replica needs a snapshot."""
WATCH_SECONDS = 0.2
DISPUTING_SECONDS = 10.0
"""A dispute makes the learner start again, which would hide its earlier slips. So they all come early."""


class Writer:
    """`doubtful` are the keys that the final reading may not list, and that must be looked up one by one."""

    def __init__(
        self, name: str, catalog: CatalogClient, history: Recorder, verdicts: samples.Verdicts, seed: int
    ) -> None:
        self._name, self._catalog, self._history, self._verdicts = name, catalog, history, verdicts
        self._random = Random(f"{seed}/{name}")
        self._stamps: list[Stamp] = []
        self._sent: deque[VerdictRecord] = deque(maxlen=256)
        self.doubtful: list[str] = []

    async def write(self, stop: asyncio.Event, rate: float) -> None:
        began = time.monotonic()
        await self._join(new_life=True)
        await self._save_new()
        for turn in (self._contradict, self._save_stale, self._repeat, self._confirm):
            await turn()
        turns = [self._repeat, self._confirm, self._save_stale, self._save_withdrawn, self._read_back]
        while not stop.is_set():
            due = time.monotonic() + BATCH / rate
            await self._save_new()
            if self._random.random() < 0.2:
                await self._random.choice(turns)()
            if self._random.random() < 0.005 and time.monotonic() - began < DISPUTING_SECONDS:
                await self._contradict()
            await asyncio.sleep(due - time.monotonic())

    async def _join(self, *, new_life: bool) -> None:
        life = f"life-{len(self._stamps)}" if new_life else self._stamps[-1].life
        with self._history.call(JoinCall()) as call:
            call.got = await self._catalog.submit(Join(self._name, life))
            self._stamps.append(call.got)

    async def _save(self, records: Sequence[VerdictRecord], stamp: Stamp | None = None) -> None:
        with self._history.call(WriteCall(stamp or self._stamps[-1], list(map(Mark.of, records)))) as call:
            call.got = await self._catalog.submit(SaveVerdicts(call.stamp, tuple(records)))
        if stamp is None and call.got and call.got.stale:  # A coordinator never heard from this writer.
            await self._join(new_life=False)

    async def _save_new(self) -> None:
        records = [self._verdicts.new(BUILD) for _ in range(BATCH)]
        await self._save(records)
        self._sent += records

    async def _repeat(self) -> None:
        await self._save(self._random.choices(self._sent, k=REPEATED_BATCH))

    async def _confirm(self) -> None:
        """A second build agrees. The ledger keeps that, and the learner must not count it."""
        await self._save([samples.by_another_build(self._random.choice(self._sent), SECOND_BUILD)])

    async def _contradict(self) -> None:
        passed = self._verdicts.new(BUILD, "verified")
        self.doubtful.append(passed.key)
        await self._save([passed])
        await self._save([self._verdicts.contradicting(passed, FAULTY_BUILD)])

    async def _save_stale(self) -> None:
        await self._join(new_life=self._random.random() < 0.5)
        await self._save([self._verdicts.new(BUILD)], self._random.choice(self._stamps[-4:-1]))

    async def _save_withdrawn(self) -> None:
        record = self._verdicts.new(WITHDRAWN_BUILD)
        self.doubtful.append(record.key)
        await self._save([record])

    async def _read_back(self) -> None:
        with self._history.call(ShowCall(self._random.choice(self._sent).key)) as call:
            call.got = await self._catalog.query(ShowKey(call.key))


async def count_at(index: int, catalog: CatalogClient, history: Recorder) -> None:
    """Keep asking one replica. One that has been deposed, or is behind, must not answer."""
    query = wire.Query(encode(GetTotals()), 0.0)
    while True:
        with contextlib.suppress(Unreachable), history.call(CountCall(index + 1)) as call:
            reply: object = await catalog.ledger.channels[index].call(query, Outcome | wire.Redirect, 10.0)
            if isinstance(reply, Outcome):
                call.got = decode(reply.unwrap(), Totals).counts.verdicts
        await asyncio.sleep(WATCH_SECONDS)


async def tail(catalog: CatalogClient, history: Recorder) -> None:
    """Read each verdict soon after it is saved, the real workers' too."""
    position = 0
    while True:
        with history.call(PageCall(position)) as call:
            page = await catalog.query(ReadVerdicts(position, 2048, "trusted"))
            call.got = [(place, Mark.of(record)) for place, record in page.verdicts]
            position = page.next
        await asyncio.sleep(WATCH_SECONDS)


async def inspect(catalog: CatalogClient, history: Recorder) -> None:
    while True:
        with history.call(HealthCall()) as call:
            call.got = await catalog.ledger.health(2 * WATCH_SECONDS)
        await asyncio.sleep(WATCH_SECONDS)
