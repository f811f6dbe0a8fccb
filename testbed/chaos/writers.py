"""Clients of the ledger itself: writers that act as workers do, well and badly, and readers that watch.

They judge nothing.
"""

import asyncio
import contextlib
import threading
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from random import Random

from rbfoundry import api
from rbfoundry.catalog.commands import GetTotals, Join, ReadVerdicts, SaveVerdicts, ShowKey, Totals
from rbfoundry.catalog.records import Stamp, VerdictRecord, decode, encode
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.ledger.state import Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.transport import Unreachable
from testbed.chaos import samples
from testbed.chaos.history import (
    CountCall,
    HealthCall,
    JoinCall,
    Mark,
    PageCall,
    Recorder,
    ShowCall,
    WriteCall,
)

BUILD_PREFIX = "chaos-"
BUILD, SECOND_BUILD, FAULTY_BUILD, DOUBTING_BUILD, WITHDRAWN_BUILD = (
    BUILD_PREFIX + name for name in ("first", "second", "faulty", "doubting", "withdrawn")
)
BATCH = 4
REPEATED_BATCH = 400
"""Repeats fill the log and not the ledger. Once the log is trimmed, an empty replica needs a snapshot."""
RECENT = 256
MIXED_BATCHES = (3, 60)
WATCH_SECONDS = 0.2
DISPUTING_SECONDS = 10.0
"""A dispute makes the learner start again, which would hide its earlier slips. So they all come early."""


def connect(layout: Layout, role: Role = Role.WORKER) -> CatalogClient:
    return CatalogClient(layout, Credentials(layout.credentials, role))


class AtTheLeader(CatalogClient):
    """Sends a worker's commands to the leader, as a worker does only while no follower serves it."""

    def __init__(self, worker: CatalogClient) -> None:
        vars(self).update(vars(worker))
        self._role = Role.OPERATOR  # It chooses the way. The connections are still the worker's.


class Writer:
    """`doubtful` are the keys that the final reading may not list, and that must be looked up one by one.

    It writes through `catalog`, and uses `rival` only to race itself.
    """

    def __init__(
        self,
        name: str,
        catalog: CatalogClient,
        rival: CatalogClient,
        history: Recorder,
        verdicts: samples.Verdicts,
        seed: int,
    ) -> None:
        self._name, self._history, self._verdicts = name, history, verdicts
        self._catalog, self._rival = catalog, rival
        self._random = Random(f"{seed}/{name}")
        self._stamps: list[Stamp] = []
        self._sent: list[VerdictRecord] = []
        self.doubtful: list[str] = []

    async def write(self, stop: threading.Event, rate: float) -> None:
        began = time.monotonic()
        await self._join(new_incarnation=True)
        await self._save_new()
        for turn in (self._contradict, self._contradict_at_once, self._save_stale, self._repeat):
            await turn()
        turns = [self._save_withdrawn, self._confirm, self._mix, self._finish_later]
        for turn in turns:
            await turn()
        turns += [self._repeat, self._save_stale, self._read_back]
        while not stop.is_set():
            due = time.monotonic() + BATCH / rate
            await self._save_new()
            if self._random.random() < 0.04 * len(turns):
                await self._random.choice(turns)()
            if self._random.random() < 0.005 and time.monotonic() - began < DISPUTING_SECONDS:
                await self._contradict()
            await asyncio.sleep(due - time.monotonic())

    async def aim(self) -> Callable[[], Awaitable[bool]]:
        """Take a lease and make a verdict. What this returns sends it, and says whether the lease held."""
        record = self._verdicts.new(BUILD)
        await self._join(new_incarnation=True)
        return lambda: self._save([record])

    async def dispute(self, found: api.Found) -> None:
        """It is an answer to `samples.DOUBTED`."""
        await self._join(new_incarnation=True)
        self.doubtful.append(found.key)
        failed = self._verdicts.contradicting(
            found.key, samples.DOUBTED.models()[0], found.source, DOUBTING_BUILD
        )
        while not await self._save([failed]):
            pass

    async def _join(self, *, new_incarnation: bool) -> None:
        incarnation = f"life-{len(self._stamps)}" if new_incarnation else self._stamps[-1].incarnation
        with self._history.call(JoinCall()) as call:
            call.got = await self._catalog.submit(Join(self._name, incarnation))
            self._stamps.append(call.got)

    async def _send(
        self,
        catalog: CatalogClient,
        stamp: Stamp,
        records: Sequence[VerdictRecord],
        unsound: Collection[VerdictRecord] = (),
    ) -> bool:
        """Returns whether the lease was over."""
        sound = [Mark.of(record) for record in records if record not in unsound]
        with self._history.call(WriteCall(stamp, sound, unsound=list(map(Mark.of, unsound)))) as call:
            call.got = await catalog.submit(SaveVerdicts(stamp, tuple(records)))
        return bool(call.got and call.got.stale)

    async def _save(self, records: Sequence[VerdictRecord]) -> bool:
        """Returns whether the lease still held. It runs out because no coordinator hears from a writer."""
        if stale := await self._send(self._catalog, self._stamps[-1], records):
            await self._join(new_incarnation=False)
        return not stale

    def _earlier(self, count: int) -> list[VerdictRecord]:
        """That many recent ones, perhaps on no disk yet, and some that may have been through snapshots."""
        recent = self._random.choices(self._sent[-RECENT:], k=count)
        return recent + self._random.choices(self._sent, k=1 + count // 4)

    def _shuffled(self, records: Sequence[VerdictRecord]) -> list[VerdictRecord]:
        return self._random.sample(records, len(records))

    async def _save_new(self) -> None:
        records = [self._verdicts.new(BUILD) for _ in range(BATCH)]
        await self._save(records)
        self._sent += records

    async def _repeat(self) -> None:
        await self._save(self._earlier(REPEATED_BATCH))

    async def _confirm(self) -> None:
        """A second build agrees. The ledger keeps that, and the learner must not count it."""
        await self._save([samples.by_another_build(record, SECOND_BUILD) for record in self._earlier(1)])

    async def _mix(self) -> None:
        """New, repeated, confirmed, withdrawn and unsound verdicts in one batch, sent twice at once."""
        new = [self._verdicts.new(BUILD) for _ in range(self._random.choice(MIXED_BATCHES))]
        twice, confirmed = self._random.sample(new, 2)
        unsound = [samples.unbalanced(self._verdicts.new(BUILD, "verified"))]
        batch = [*new, twice, samples.by_another_build(confirmed, SECOND_BUILD), *self._earlier(len(new))]
        batch.append(self._withdrawn())
        await asyncio.gather(
            *(
                self._send(catalog, self._stamps[-1], self._shuffled(batch + unsound), unsound)
                for catalog in (self._catalog, self._rival)
            )
        )
        self._sent += new

    async def _finish_later(self) -> None:
        """An inconclusive verdict must not block a conclusive one, in its own batch or the next."""
        record = self._verdicts.new(BUILD)
        self.doubtful.append(record.key)
        first = samples.unfinished(record)
        for batch in self._random.choice([[[first, record]], [[first], [record]]]):
            await self._save(batch)

    async def _contradict(self) -> None:
        passed = self._verdicts.new(BUILD, "verified")
        self.doubtful.append(passed.key)
        if await self._save([passed]):
            await self._save(
                [self._verdicts.contradicting(passed.key, passed.result().model, passed.source, FAULTY_BUILD)]
            )

    async def _contradict_at_once(self) -> None:
        passed = self._verdicts.new(BUILD, "verified")
        self.doubtful.append(passed.key)
        failed = self._verdicts.contradicting(passed.key, passed.result().model, passed.source, FAULTY_BUILD)
        others = [self._verdicts.new(BUILD) for _ in range(self._random.choice(MIXED_BATCHES))]
        await self._save(self._shuffled([passed, failed, *others]))
        await self._save([samples.by_another_build(passed, SECOND_BUILD)])  # The key stays disputed.

    async def _save_stale(self) -> None:
        await self._join(new_incarnation=self._random.random() < 0.5)
        await self._send(self._catalog, self._random.choice(self._stamps[-4:-1]), [self._verdicts.new(BUILD)])

    def _withdrawn(self) -> VerdictRecord:
        record = self._verdicts.new(WITHDRAWN_BUILD)
        self.doubtful.append(record.key)
        return record

    async def _save_withdrawn(self) -> None:
        """It must not block another build's verdict, whether it came before the withdrawal or after."""
        await self._save([record := self._withdrawn()])
        await self._save([samples.by_another_build(record, BUILD)])

    async def _read_back(self) -> None:
        await look_up([record.key for record in self._earlier(1)], self._catalog, self._history)


async def look_up(keys: Sequence[str], catalog: CatalogClient, history: Recorder) -> None:
    for key in keys:
        with history.call(ShowCall(key)) as call:
            call.got = await catalog.query(ShowKey(key))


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
