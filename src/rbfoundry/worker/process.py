"""The worker process: takes a lease, asks the coordinator for orders, and does what they say.

A poll is always waiting at the coordinator, so an order arrives without delay. Without a coordinator, a
worker goes on with the orders that it has, and saves what it finds all the same.
"""

import asyncio
import contextlib
import logging
import secrets
import socket
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from rbfoundry import check, recheck
from rbfoundry.catalog.commands import Join
from rbfoundry.net.clients import CatalogClient, CoordinatorClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.messages import JobOrder, JobReport, Orders, Policy, Poll, Polled, Setback
from rbfoundry.net.telemetry import Sample
from rbfoundry.net.transport import Unreachable
from rbfoundry.worker import rehearsal
from rbfoundry.worker.apart import Apart
from rbfoundry.worker.placement import NodeHost
from rbfoundry.worker.proving import Prover
from rbfoundry.worker.searching import Search
from rbfoundry.worker.session import LeaseOver, Session
from rbfoundry.worker.shards.host import ShardHost

POLL_SECONDS = 5.0
MAX_PAUSED_SEARCHES = 12
SPEED_SECONDS = 0.5

BUILDS = check.build_id(), recheck.build_id()
_log = logging.getLogger(__name__)


class Worker:
    """`folder` gets the logs of its live runs."""

    def __init__(self, name: str, layout: Layout, folder: Path) -> None:
        self.name, self.layout, self.folder = name, layout, folder
        self.tally: Counter[str] = Counter(
            dict.fromkeys(("proposed", "checked", "saved", "repeated", "jobs", "leases"), 0)
        )

    async def run(self, shard_listener: socket.socket, advertise: str, shard_bytes: int) -> None:
        rehearsal.keep_heap()
        credentials = Credentials(self.layout.credentials, Role.WORKER)
        catalog, coordinator = (
            CatalogClient(self.layout, credentials),
            CoordinatorClient(self.layout, credentials),
        )
        host, life, policy = ShardHost(credentials, max_bytes=shard_bytes), secrets.token_hex(8), Policy()
        host.nodes = NodeHost(self.folder / "nodes", advertise, shard_listener.getsockname()[0])
        coordinator.connect()
        await host.serve(shard_listener, advertise)
        apart = Apart()
        while True:
            stamp = await catalog.submit(Join(self.name, life, again=self.tally["leases"] > 0))
            self.name = stamp.worker
            self.tally["leases"] += 1
            _log.info("took a lease", extra={"worker": stamp.worker, "epoch": stamp.epoch})
            shift = _Shift(Session(stamp, catalog, self.tally), coordinator, host, apart, self.folder, policy)
            try:
                await shift.run()
            except* LeaseOver:
                _log.warning("the lease is over; taking a new one", extra={"epoch": stamp.epoch})
            policy = shift.policy

    def samples(self) -> Iterator[Sample]:
        for name, value in list(self.tally.items()):
            yield Sample(f"worker_{name}_total", f"This worker's count: {name}", value)


class _Shift:
    """All that a worker does under one lease."""

    def __init__(
        self,
        session: Session,
        coordinator: CoordinatorClient,
        host: ShardHost,
        apart: Apart,
        folder: Path,
        policy: Policy,
    ) -> None:
        self.policy = policy
        self._session, self._coordinator, self._host, self._folder = session, coordinator, host, folder
        self._prover = Prover(session.stamp.worker, host, coordinator, apart)
        self._tasks = asyncio.TaskGroup()
        self._orders, self._number = Orders(), 0
        self._speed, self._clocks = 1.0, (time.monotonic(), time.process_time())
        self._replica: int | None = None
        self._searches: dict[int, Search] = {}
        self._jobs: dict[str, tuple[JobOrder, asyncio.Task[Setback | None]]] = {}
        self._news = asyncio.Event()

    async def run(self) -> None:
        async with self._tasks:
            self._tasks.create_task(self._session.save_batches())
            self._tasks.create_task(self._follow_takeovers())
            self._tasks.create_task(self._rehearse())
            while True:
                with contextlib.suppress(Unreachable):
                    await self._poll()

    async def _rehearse(self) -> None:
        def is_idle() -> bool:
            return not (self._searches or self._jobs or self._session.tally["proposed"])

        await asyncio.sleep(rehearsal.IDLE_SECONDS)
        try:
            if is_idle():
                await self._prover.apart.on_thread(lambda: rehearsal.rehearse(self.policy.weights, is_idle))
        except Exception:
            _log.exception("the rehearsal failed")

    async def _follow_takeovers(self) -> None:
        while True:
            await self._coordinator.await_takeover()
            self._news.set()

    async def _poll(self) -> None:
        """A finished job, a winner or a new coordinator cuts the wait short."""
        self._news.clear()
        call: asyncio.Future[Polled] = asyncio.ensure_future(
            self._coordinator.call(self._heartbeat(), Polled, POLL_SECONDS)
        )
        interrupt = asyncio.ensure_future(self._news.wait())
        either: list[asyncio.Future[Any]] = [call, interrupt]
        try:
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        finally:
            interrupt.cancel()
            answered = not call.cancel()
        if answered:
            polled = call.result()
            if polled.fenced:
                raise LeaseOver
            self.policy, self._session.writers = polled.policy or self.policy, polled.workers
            if polled.replica is not None and polled.replica != self._replica:
                self._replica = polled.replica  # Or a proof would be the first to find a leader frozen.
                self._session.catalog.ledger.aim(polled.replica)
            if self._orders.search is None:
                self._measure_speed()  # So that the time without a search is left out.
            self._orders, self._number = polled.orders or self._orders, polled.number
            self._direct_searches(polled.keys)
            self._direct_jobs()

    def _heartbeat(self) -> Poll:
        keys = dict(self._session.untold)
        self._session.untold.clear()
        return Poll(
            self._session.stamp,
            BUILDS,
            self._host.address,
            self._number,
            self.policy.digest,
            holding=tuple(self._searches),
            work={number: work for number, search in self._searches.items() if (work := search.take_work())},
            jobs={
                job_id: JobReport(order.handed, task.done(), task.result() if task.done() else None)
                for job_id, (order, task) in self._jobs.items()
            },
            proving=tuple(number for number, search in self._searches.items() if search.has_winner),
            has_shard=self._host.busy,
            progress=self._prover.progress,
            stalled=self._session.is_stalled,
            keys=keys,
            speed=self._measure_speed(),
        )

    def _measure_speed(self) -> float:
        (then, used), self._clocks = self._clocks, (time.monotonic(), time.process_time())
        if self._orders.search and (seconds := self._clocks[0] - then) > 0:
            latest = min((self._clocks[1] - used) / seconds, 1.0)
            self._speed += (latest - self._speed) * min(seconds / SPEED_SECONDS, 1.0)
        return self._speed

    def _direct_searches(self, keys: bytes) -> None:
        order = self._orders.search
        current = self._searches.pop(order.id, None) if order else None
        kept = [number for number in self._searches if number in self._orders.keep][-MAX_PAUSED_SEARCHES:]
        for number, search in list(self._searches.items()):
            search.pause()
            if number not in kept:
                self._searches.pop(number).end()
        if order is not None:
            if current is None:
                current = Search(order, self._session, self._prover, self.policy, self._news.set)
                self._tasks.create_task(self._search(order.id, current))
            current.resume(order.known, self.policy, keys)
            self._searches[order.id] = current

    async def _search(self, number: int, search: Search) -> None:
        """The search is not trusted: a bug in it costs this attempt, and the next order starts another."""
        try:
            await search.run()
        except* LeaseOver:
            raise
        except* Exception:
            _log.exception("a search failed")
            if self._searches.get(number) is search:
                del self._searches[number]

    def _direct_jobs(self) -> None:
        """A job under way goes on, even if a new coordinator has handed it out again."""
        ordered = {order.job.id: order for order in self._orders.jobs}
        held, self._jobs = self._jobs, {}
        for job_id, (earlier, task) in held.items():
            order = ordered.get(job_id)
            if order and order.job == earlier.job and (order.handed == earlier.handed or not task.done()):
                self._jobs[job_id] = ordered.pop(job_id), task
            else:
                task.cancel()
        for job_id, order in ordered.items():
            self._jobs[job_id] = order, self._tasks.create_task(self._do(order))

    async def _do(self, order: JobOrder) -> Setback | None:
        from rbfoundry.worker import jobs as chores  # A first search does not wait for it.

        setback = await chores.do(order.job, order.final, self._session, self._prover, self._folder)
        self._session.tally["jobs"] += setback is None
        self._news.set()
        return setback
