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

from rbfoundry import api
from rbfoundry.catalog.commands import GetTotals, Join, ListAlarms, ListRequests, ReadVerdicts, SaveVerdicts
from rbfoundry.catalog.records import VerdictRecord
from rbfoundry.chaos import samples, writers
from rbfoundry.chaos.engineers import Engineer
from rbfoundry.chaos.history import Ended, Recorder, SentAgain, Stored, Stuck
from rbfoundry.chaos.outsiders import Outsider
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.net.clients import CatalogClient
from rbfoundry.net.credentials import AUTHORITY_FILE
from rbfoundry.net.layout import Layout
from rbfoundry.net.tokens import Tokens

ENGINEERS = ("engineer1", "engineer2", "engineer3")
PLANNERS, SURVEYOR, DOUBTER = ("planner1", "planner2"), "surveyor", "doubter"
CROWD = tuple(f"crowd{number}" for number in range(1, 33))
CROWD_WAIT_SECONDS, SECONDS_BETWEEN_BURSTS = 0.2, 4.0
WRITERS = ("writer1", "writer2", "writer3")
START_SECONDS = 60.0
CALL_SECONDS = 5.0
_PAGE, _READERS = 1000, 8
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


async def send_again(catalog: CatalogClient, ledger: str, verdicts: _Verdicts) -> SentAgain:
    """Tests the index of keys: each verdict that can be read must be known for a repeat."""
    unknown: list[str] = []
    for start in range(0, len(verdicts), _PAGE):
        batch, receipt = tuple(record for _, record in verdicts[start : start + _PAGE]), None
        while receipt is None or receipt.stale:
            receipt = await catalog.submit(SaveVerdicts(await catalog.submit(Join("reader", "life")), batch))
        unknown += Counter(record.key for record in batch) - Counter(receipt.repeated)
    return SentAgain(ledger, len(verdicts), unknown)


class _Recording:
    def __init__(self, layout: Layout, sites: Sequence[str], load: Load, history: Recorder) -> None:
        self._load, self._history = load, history
        self._stop, self._stop_threads, self._give_up = asyncio.Event(), threading.Event(), threading.Event()
        self._threads = ThreadPoolExecutor(len(ENGINEERS) + len(PLANNERS) + len(CROWD) + 5)
        authority = layout.credentials / AUTHORITY_FILE if sites[0].startswith("https:") else None

        def engineer(name: str, turn: int, wait: float = 0.0) -> Engineer:
            token = Tokens(layout.credentials).issue(api.Engineer(name, operator=name == "operator"))
            order = [*sites[turn % len(sites) :], *sites[: turn % len(sites)]]
            client = Client(order, token, authority, patience=CALL_SECONDS)
            return Engineer(name, client, history, load.seed, wait)

        verdicts = samples.Verdicts(Random(load.seed))
        self._catalog = writers.connect(layout)
        self._operator = engineer("operator", 0)
        self._engineers: dict[Engineer, Callable[[threading.Event], None]] = {}
        """Each with what they do until the load ends."""
        for turn, name in enumerate(ENGINEERS):
            one = engineer(name, turn)
            self._engineers[one] = one.examine if name == ENGINEERS[-1] else one.work
        for turn, name in enumerate((*PLANNERS, SURVEYOR)):
            one = engineer(name, turn, CROWD_WAIT_SECONDS)
            self._engineers[one] = one.survey if name == SURVEYOR else one.plan
        self._crowd = [engineer(name, turn, CROWD_WAIT_SECONDS) for turn, name in enumerate(CROWD)]
        self._writers = [
            writers.Writer(name, writers.connect(layout), self._catalog, history, verdicts, load.seed)
            for name in WRITERS
        ]
        one = engineer(DOUBTER, 1)
        self._engineers[one] = partial(one.doubt, dispute=self._writers[0].to_dispute.append)
        self._outsider = Outsider(layout, sites, authority, history, verdicts, load.seed)

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._stop.set)
        if self._load.seconds is not None:
            loop.call_later(self._load.seconds, self._stop.set)
        try:
            await self._outsider.lose_a_token()
            async with asyncio.TaskGroup() as tasks:
                watchers = [
                    tasks.create_task(watch)
                    for watch in (
                        writers.tail(self._catalog, self._history),
                        writers.inspect(self._catalog, self._history),
                        *(writers.count_at(index, self._catalog, self._history) for index in range(REPLICAS)),
                        self._on_thread(self._operate),
                        self._on_thread(partial(self._outsider.try_coordinators, self._stop_threads)),
                        self._outsider.try_replicas(),
                    )
                ]
                rate = self._load.rate / len(WRITERS)
                clients = [tasks.create_task(writer.write(self._stop, rate)) for writer in self._writers]
                clients += [tasks.create_task(self._work(engineer)) for engineer in self._engineers]
                clients.append(tasks.create_task(self._ask_in_bursts()))
                await self._stop.wait()
                self._stop_threads.set()
                learner = None
                async with self._owed("clients' writes, requests, checks or audits were still open"):
                    await asyncio.gather(*clients)
                async with self._owed("jobs were still queued, or the learner had not caught up"):
                    learner = await self._at_rest()
                async with self._owed("the final reading was not finished"):
                    await self._read_back(learner)
                for watcher in watchers:
                    watcher.cancel()
        finally:
            self._stop_threads.set()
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

    async def _on_thread(self, work: Callable[[], object]) -> None:
        await asyncio.get_running_loop().run_in_executor(self._threads, work)

    def _until(self, done: Callable[[], bool]) -> None:
        while not done() and not self._give_up.wait(writers.WATCH_SECONDS):
            pass

    async def _work(self, engineer: Engineer) -> None:
        def work() -> None:
            self._engineers[engineer](self._stop_threads)
            self._until(engineer.follow)

        await self._on_thread(work)

    async def _ask_in_bursts(self) -> None:
        """The scheduler has other rules while many searches open at once.

        The writers get a start: a fault waits for the log to grow, and the first must find verdicts to lose.
        """
        random = Random(f"{self._load.seed}/crowd")
        await asyncio.sleep(SECONDS_BETWEEN_BURSTS)
        while not self._stop.is_set():
            for engineer, question in zip(self._crowd, samples.burst(random, len(CROWD)), strict=True):
                engineer.begin(question, doom=0.2)
            await asyncio.gather(*(self._on_thread(partial(self._until, one.follow)) for one in self._crowd))
            await asyncio.sleep(SECONDS_BETWEEN_BURSTS)

    def _operate(self) -> None:
        """Watch the status, and withdraw one of the writers' builds once it has saved something."""
        withdrawn = False
        while not self._stop_threads.wait(2 * writers.WATCH_SECONDS):
            status = self._operator.status()
            if not withdrawn and status and any(b.id == writers.WITHDRAWN_BUILD for b in status.builds):
                withdrawn = self._operator.withdraw(writers.WITHDRAWN_BUILD)

    async def _read_back(self, learner: api.LearnerStatus | None) -> None:
        """The clients read side by side. Across a network, one after another would take minutes."""
        since, engineers = time.monotonic(), (*self._engineers, *self._crowd)
        catalog, history = self._catalog, self._history
        doubtful = [key for writer in self._writers for key in writer.doubtful]
        await asyncio.gather(
            *(self._on_thread(partial(self._until, engineer.read_everything)) for engineer in engineers),
            *(writers.look_up(doubtful[first::_READERS], catalog, history) for first in range(_READERS)),
        )
        end, verdicts, requests = await read_ledger(catalog)
        for verdict in verdicts:
            history.add(Stored(*verdict))
        history.add(Ended(since, end, requests, await catalog.query(ListAlarms(_PAGE)), learner))
        history.add(await send_again(catalog, "the ledger", verdicts))

    async def _at_rest(self) -> api.LearnerStatus:
        """Wait until no job is left and the learner has read the whole ledger."""
        while True:
            status = await asyncio.get_running_loop().run_in_executor(self._threads, self._operator.status)
            if (
                status
                and status.learner
                and status.workers
                and status.jobs == status.searches == 0
                and status.learner.position == (await self._catalog.query(GetTotals())).counts.verdicts
            ):
                return status.learner
            await asyncio.sleep(writers.WATCH_SECONDS)
