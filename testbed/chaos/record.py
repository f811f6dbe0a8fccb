"""Puts a running cluster under load, lets it come to rest, and reads back all that it holds.

Strikes no fault and judges nothing, so it serves a cluster on any number of machines.
"""

import asyncio
import contextlib
import signal
import threading
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import TypeVar

from rbfoundry import api
from rbfoundry.catalog.commands import (
    GetTotals,
    Join,
    ListAlarms,
    ListRequests,
    ReadVerdicts,
    SaveVerdicts,
    SubmitAll,
    Submitted,
)
from rbfoundry.catalog.records import VerdictRecord
from rbfoundry.client import Client
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.net.credentials import AUTHORITY_FILE, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.tokens import Tokens
from testbed.chaos import samples, writers
from testbed.chaos.engineers import Engineer
from testbed.chaos.history import Ended, Recorder, Stored, Stuck
from testbed.chaos.notes import Notes
from testbed.chaos.outsiders import Outsider

EXAMINER = "engineer3"
"""The one who asks for sharded checks."""
CROWD, WRITERS = 32, 3
CROWD_WAIT_SECONDS, SECONDS_BETWEEN_BURSTS = 0.2, 4.0
START_SECONDS = 60.0
CALL_SECONDS = 5.0
_PAGE, _READERS = 1000, 8
T = TypeVar("T")
_Verdicts = list[tuple[int, VerdictRecord]]


@dataclass(frozen=True, slots=True)
class Load:
    """It lasts `seconds`, or until SIGTERM. The writers aim at `rate` new verdicts a second between them.

    The cluster then has `patience` seconds to finish its work.
    """

    seed: int
    seconds: float | None
    rate: int
    patience: int


async def record(layout: Layout, sites: Sequence[str], load: Load, file: Path) -> None:
    """`sites` are where the coordinators serve engineers."""
    await _require_unused(writers.connect(layout))
    with contextlib.closing(Recorder(file, load.seed)) as history:
        await _Recording(layout, sites, load, history).run()


async def _require_unused(catalog: CatalogClient) -> None:
    try:
        counts = (await catalog.query(GetTotals(), timeout=START_SECONDS)).counts
    except api.Unavailable as error:
        raise InputError(f"expected a running cluster: {error}") from error
    finally:
        catalog.ledger.close()
    if counts.verdicts or counts.requests:
        raise InputError(
            f"the ledger holds {counts.verdicts:,} verdicts and {counts.requests:,} requests: expected a "
            "new one, because the load leaves false verdicts and alarms in it for good"
        )


async def read_ledger(catalog: CatalogClient) -> tuple[int, _Verdicts, list[api.Request]]:
    """How many positions it has, the verdicts that stand in them, and its requests."""
    pages = [await catalog.query(ReadVerdicts(0, _PAGE, "trusted"))]
    while pages[-1].next < pages[-1].end:
        pages.append(await catalog.query(ReadVerdicts(pages[-1].next, _PAGE, "trusted")))
    lists = [await catalog.query(ListRequests(None, False, _PAGE, None))]
    while lists[-1].next is not None:
        lists.append(await catalog.query(ListRequests(None, False, _PAGE, lists[-1].next)))
    verdicts = [verdict for page in pages for verdict in page.verdicts]
    return pages[-1].end, verdicts, [request for listing in lists for request in listing.requests]


async def send_again(catalog: CatalogClient, verdicts: _Verdicts) -> list[str]:
    """Tests the index of keys. Returns those that it does not know for repeats."""
    unknown: list[str] = []
    for start in range(0, len(verdicts), _PAGE):
        batch, receipt = tuple(record for _, record in verdicts[start : start + _PAGE]), None
        while receipt is None or receipt.stale:
            receipt = await catalog.submit(SaveVerdicts(await catalog.submit(Join("reader", "life")), batch))
        unknown += Counter(record.key for record in batch) - Counter(receipt.repeated)
    return unknown


class _Recording:
    def __init__(self, layout: Layout, sites: Sequence[str], load: Load, history: Recorder) -> None:
        self._load, self._history = load, history
        self._stop, self._give_up = threading.Event(), threading.Event()
        authority = layout.credentials / AUTHORITY_FILE if sites[0].startswith("https:") else None
        self._engineers: list[Engineer] = []

        def engineer(name: str, wait: float = 0.0) -> Engineer:
            token = Tokens(layout.credentials).issue(api.Engineer(name, operator=name == "operator"))
            turn = len(self._engineers) % len(sites)
            client = Client([*sites[turn:], *sites[:turn]], token, authority, patience=CALL_SECONDS)
            self._engineers.append(
                Engineer(name, client, history, load.seed, self._stop, self._give_up, wait)
            )
            return self._engineers[-1]

        loop, coordinator = asyncio.get_running_loop(), writers.connect(layout, Role.COORDINATOR)

        def save_as_coordinator(command: SubmitAll) -> Submitted:
            saving = coordinator.submit(command, timeout=CALL_SECONDS)
            return asyncio.run_coroutine_threadsafe(saving, loop).result()

        notes = Notes(load.seed)
        verdicts, self._catalog = samples.Verdicts(Random(load.seed), notes=notes), writers.connect(layout)
        self._disputer, *self._writers = (
            writers.Writer(name, writers.connect(layout), self._catalog, history, verdicts, load.seed)
            for name in ("disputer", *(f"writer{n + 1}" for n in range(WRITERS)))
        )

        def dispute(found: api.Found) -> None:
            asyncio.run_coroutine_threadsafe(self._disputer.dispute(found), loop)

        self._outsider = Outsider(layout, sites, authority, history, verdicts, load.seed)
        self._operator = engineer("operator")
        self._crowd = [engineer(f"crowd{n + 1}", CROWD_WAIT_SECONDS) for n in range(CROWD)]
        self._routines: list[Callable[[], None]] = [
            engineer("engineer1").work,
            engineer("engineer2").work,
            engineer(EXAMINER).examine,
            engineer("planner1", CROWD_WAIT_SECONDS).plan,
            engineer("planner2", CROWD_WAIT_SECONDS).plan,
            engineer("signer", CROWD_WAIT_SECONDS).sign,
            engineer("surveyor", CROWD_WAIT_SECONDS).survey,
            partial(engineer("doubter").doubt, dispute),
            engineer("networker", CROWD_WAIT_SECONDS).connect,
            engineer("maintainer", CROWD_WAIT_SECONDS).maintain,
            partial(engineer("steerer", CROWD_WAIT_SECONDS).steer, save_as_coordinator),
            partial(self._operator.operate, notes.follow),
            partial(self._outsider.try_coordinators, self._stop),
        ]
        self._threads = ThreadPoolExecutor(len(self._engineers) + len(self._routines))

    async def run(self) -> None:
        loop, catalog, history = asyncio.get_running_loop(), self._catalog, self._history
        loop.add_signal_handler(signal.SIGTERM, self._stop.set)
        if self._load.seconds is not None:
            loop.call_later(self._load.seconds, self._stop.set)
        try:
            await self._outsider.lose_a_token()
            async with asyncio.TaskGroup() as tasks:
                watching = (
                    writers.tail(catalog, history),
                    writers.inspect(catalog, history),
                    *(writers.count_at(index, catalog, history) for index in range(REPLICAS)),
                    self._outsider.try_replicas(),
                )
                watchers = [*map(tasks.create_task, watching)]
                working = (
                    *(writer.write(self._stop, self._load.rate / WRITERS) for writer in self._writers),
                    *map(self._on_thread, self._routines),
                    self._ask_in_bursts(),
                )
                clients = [*map(tasks.create_task, working)]
                await self._on_thread(self._stop.wait)
                learner = None
                async with self._owed("clients' writes, requests, checks or audits were still open"):
                    await asyncio.gather(*clients)
                    await self._each_until(Engineer.follow, self._engineers)
                async with self._owed("jobs were still queued, or the learner had not caught up"):
                    learner = await self._at_rest()
                async with self._owed("the final reading was not finished"):
                    await self._read_back(learner)
                for watcher in watchers:
                    watcher.cancel()
        finally:
            self._stop.set()
            self._give_up.set()
            self._threads.shutdown()

    @contextlib.asynccontextmanager
    async def _owed(self, otherwise: str) -> AsyncIterator[None]:
        """Running out of patience is recorded, and the run goes on: what is still there is evidence too."""
        try:
            async with asyncio.timeout(self._load.patience):
                yield
        except TimeoutError:
            self._give_up.set()
            health = await self._catalog.ledger.health()
            problem = f"after {self._load.patience} s without load, {otherwise} ({health.summary})"
            self._history.add(Stuck(problem))

    async def _on_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, work)

    async def _each_until(self, done: Callable[[Engineer], bool], engineers: Sequence[Engineer]) -> None:
        def repeat(engineer: Engineer) -> None:
            while not done(engineer) and not self._give_up.wait(writers.WATCH_SECONDS):
                pass

        await asyncio.gather(*(self._on_thread(partial(repeat, one)) for one in engineers))

    async def _ask_in_bursts(self) -> None:
        """The scheduler has other rules while many searches open at once."""
        random = Random(f"{self._load.seed}/crowd")
        await asyncio.sleep(SECONDS_BETWEEN_BURSTS)
        while not self._stop.is_set():
            for engineer, question in zip(self._crowd, samples.burst(random, CROWD), strict=True):
                engineer.begin(question, doom=0.2)
            await self._each_until(Engineer.follow, self._crowd)
            await asyncio.sleep(SECONDS_BETWEEN_BURSTS)

    async def _read_back(self, learner: api.LearnerStatus | None) -> None:
        """The clients read side by side. Across a network, one after another would take minutes."""
        since, catalog, history = time.monotonic(), self._catalog, self._history
        doubtful = [key for writer in (self._disputer, *self._writers) for key in writer.doubtful]
        await asyncio.gather(
            self._each_until(Engineer.read_everything, self._engineers),
            *(writers.look_up(doubtful[first::_READERS], catalog, history) for first in range(_READERS)),
        )
        end, verdicts, requests = await read_ledger(catalog)
        for verdict in verdicts:
            history.add(Stored(*verdict))
        alarms, unknown = await catalog.query(ListAlarms(_PAGE)), await send_again(catalog, verdicts)
        history.add(Ended(since, end, requests, alarms, learner, unknown))

    async def _at_rest(self) -> api.LearnerStatus:
        """Wait until no job is left and the learner has read the whole ledger."""
        while True:
            status = await self._on_thread(self._operator.status)
            staffed = status and status.workers
            if status and status.learner and staffed and status.jobs + status.searches == status.background:
                totals = await self._catalog.query(GetTotals())
                if status.learner.position == totals.counts.verdicts:
                    return status.learner
            await asyncio.sleep(writers.WATCH_SECONDS)
