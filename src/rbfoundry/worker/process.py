"""The worker process: takes a lease, asks the coordinator for orders, and does what they say.

A poll is always waiting at the coordinator, so an order arrives without delay. Without a coordinator, a
worker goes on with the orders that it has, and tells the next coordinator what it has found.
"""

import asyncio
import contextlib
import ctypes
import gc
import logging
import math
import os
import secrets
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from rbfoundry import check, recheck
from rbfoundry.catalog.commands import GetChanges, Join
from rbfoundry.cluster import timing
from rbfoundry.cluster.clients import CatalogClient, CoordinatorClient
from rbfoundry.cluster.messages import JobOrder, JobReport, Lead, Orders, Policy, Poll, Polled, own_to_tell
from rbfoundry.core.problem import ProblemId
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.followers import YIELDS
from rbfoundry.net.layout import Layout
from rbfoundry.net.telemetry import READY, READY_MEANS, Sample
from rbfoundry.net.transport import Unreachable
from rbfoundry.system.tasks import beside
from rbfoundry.worker import jobs, pace
from rbfoundry.worker.offload import Offload, setback_of
from rbfoundry.worker.placement import NodeHost
from rbfoundry.worker.proving import Prover
from rbfoundry.worker.searching import WorkerSearch
from rbfoundry.worker.session import LeaseOver, Session
from rbfoundry.worker.shards.host import ShardHost
from rbfoundry.worker.tasks import Kept

DRAIN_FILE = "drain"
"""While its folder holds a file of this name, a worker takes no more work."""
MAX_PAUSED_SEARCHES = 12
RETRY_SEARCH_SECONDS = 1.0
SHORTEST_LEASE_SECONDS = 1.0
"""A worker that the coordinator turns away at once does not ask the ledger again any sooner."""
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8

BUILDS = check.build_id(), recheck.build_id()
_log = logging.getLogger(__name__)


class Worker:
    """`folder` gets its checkpoints and logs. One that is not wanted drains, and then `run` returns.

    `count` gives the number of workers that its command is meant to run.
    """

    def __init__(
        self,
        name: str,
        layout: Layout,
        folder: Path,
        policy: Policy | None = None,
        is_wanted: Callable[[], bool] = lambda: True,
        count: Callable[[], int | None] = lambda: None,
    ) -> None:
        self.name, self.layout, self.folder = name, layout, folder
        self._first_policy, self._is_wanted, self._count = policy or Policy(), is_wanted, count
        self._shift: _Shift | None = None
        self.tally: Counter[str] = Counter(
            dict.fromkeys(("proposed", "checked", "saved", "repeated", "jobs", "leases"), 0)
        )

    async def run(self, shard_listener: socket.socket, advertise: str, shard_bytes: int) -> None:
        _keep_heap()
        credentials = Credentials(self.layout.credentials, Role.WORKER)
        catalog, coordinator = (
            CatalogClient(self.layout, credentials),
            CoordinatorClient(self.layout, credentials),
        )
        host = ShardHost(credentials, max_bytes=shard_bytes, folder=self.folder / "shards" / self.name)
        host.nodes = NodeHost(self.folder / "nodes", advertise, shard_listener.getsockname()[0])
        coordinator.connect()
        await host.serve(shard_listener, advertise)
        await beside(
            self._work(catalog, coordinator, host), coordinator.follow_moves(catalog), host.failure()
        )

    async def _work(self, catalog: CatalogClient, coordinator: CoordinatorClient, host: ShardHost) -> None:
        offload, policy, incarnation = Offload(), self._first_policy, secrets.token_hex(8)
        while self._is_wanted():
            began = time.monotonic()
            stamp = await catalog.submit(Join(self.name, incarnation, again=self.tally["leases"] > 0))
            self.name = stamp.worker
            self.tally["leases"] += 1
            _log.info("took a lease", extra={"worker": stamp.worker, "epoch": stamp.epoch})
            cluster = await catalog.query(GetChanges(None, leading=False))
            lead, session = Lead(cluster.ledger, cluster.leader.epoch), Session(stamp, catalog, self.tally)
            shift = self._shift = _Shift(session, lead, coordinator, host, offload, self.folder, policy)
            shift.is_wanted, shift.count = self._is_wanted, self._count
            try:
                await shift.run()
            except* _Retired:
                _log.info("no longer wanted")
            except* LeaseOver:
                _log.warning("the lease is over; taking a new one", extra={"epoch": stamp.epoch})
            policy = shift.policy
            await asyncio.sleep(began + SHORTEST_LEASE_SECONDS - time.monotonic())

    def samples(self) -> Iterator[Sample]:
        yield Sample(READY, READY_MEANS, self._shift is not None and self._shift.is_ready)
        for name, value in list(self.tally.items()):
            yield Sample(f"worker_{name}_total", f"This worker's count: {name}", value)


def _keep_heap() -> None:
    """Have the C library keep a search step's arrays mapped for the next, whichever thread runs it."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 4 << 20)
        mallopt(_M_TRIM_THRESHOLD, 32 << 20)
        mallopt(_M_ARENA_MAX, 1)


class _Retired(Exception):
    """The worker is not wanted, and the coordinator has heard the end of all that it held."""


class _Job(NamedTuple):
    order: JobOrder
    task: "asyncio.Task[JobReport]"
    pace: pace.Pace

    def report(self) -> JobReport:
        computed, still = self.pace.read()
        report = self.task.result() if self.task.done() else JobReport(0, computed=computed)
        report = replace(report, handed=self.order.handed, awaited=self.order.awaited, still=still)
        report = replace(report, job=own_to_tell(self.order.job), is_saving=self.pace.is_saving)
        if report.done:
            return report
        states, rechecking = self.pace.gauge.read() if self.pace.gauge else (None, False)
        return replace(report, progress=self.pace.progress, states=states, rechecking=rechecking)


class _Shift:
    """All that a worker does under one lease."""

    def __init__(
        self,
        session: Session,
        lead: Lead,
        coordinator: CoordinatorClient,
        host: ShardHost,
        offload: Offload,
        folder: Path,
        policy: Policy,
    ) -> None:
        self.policy = policy
        self.is_wanted: Callable[[], bool] = lambda: True
        self.count: Callable[[], int | None] = lambda: None
        self._session, self._coordinator, self._host, self._folder = session, coordinator, host, folder
        self._prover = Prover(session.stamp.worker, host, coordinator, offload)
        self._tasks = asyncio.TaskGroup()
        self._orders, self._number = Orders(), 0
        self._replica: int | None = None
        self._lead, self._epoch = lead, 0
        """The newest epoch that it knows of, and that of the coordinator that has heard of its finds."""
        self._searches: dict[ProblemId, WorkerSearch] = {}
        self._errors: dict[ProblemId, str] = {}
        self._jobs: dict[str, _Job] = {}
        self._kept: Kept = {}
        self._failed_at, self._answered_at = -math.inf, time.monotonic()
        self._news = asyncio.Event()

    @property
    def is_ready(self) -> bool:
        """Whether a coordinator answers it, and may give it work."""
        is_heard = self._epoch > 0 and time.monotonic() - self._answered_at <= timing.SILENT
        return is_heard and not (self._is_draining() or self._trouble())

    def _is_draining(self) -> bool:
        return self._has_drain_file() or not self.is_wanted()

    def _has_drain_file(self) -> bool:
        return os.access(self._folder / DRAIN_FILE, os.F_OK)

    async def run(self) -> None:
        async with self._tasks:
            self._tasks.create_task(self._session.save_batches())
            self._tasks.create_task(self._follow_takeovers())
            self._tasks.create_task(self._session.shelves.follow(self._coordinator))
            self._tasks.create_task(self._session.races.run(self._prover.offload))
            while True:
                with contextlib.suppress(Unreachable):
                    await self._poll()

    async def _follow_takeovers(self) -> None:
        while True:
            await self._coordinator.await_takeover()
            self._news.set()

    async def _poll(self) -> None:
        """A finished job, a find or a new coordinator cuts the wait short."""
        self._news.clear()
        poll = self._heartbeat()
        call: asyncio.Future[Polled] = asyncio.ensure_future(
            self._coordinator.call(poll, Polled, timing.POLL)
        )
        interrupt = asyncio.ensure_future(self._news.wait())
        either: list[asyncio.Future[Any]] = [call, interrupt]
        try:
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        finally:
            interrupt.cancel()
            answered = not call.cancel()
        if answered:
            polled, self._answered_at = call.result(), time.monotonic()
            if polled.fenced:
                raise LeaseOver
            if polled.epoch < self._lead.epoch or poll.deaf:
                return
            self._lead = replace(self._lead, epoch=polled.epoch)
            self.policy = polled.policy or self.policy
            self._session.shelves.has_shipped = self.policy.has_shipped_shapes
            self._session.races.is_on = self.policy.trains
            self._session.shelves.hear_of(polled.shelves)
            self._session.writers = self._coordinator.workers = polled.workers or self._session.writers
            if polled.replica is not None and polled.replica != self._replica:
                self._replica = polled.replica  # Or a proof would be the first to find a leader frozen.
                self._session.catalog.ledger.aim(polled.replica)
            self._orders, self._number = polled.orders or self._orders, polled.number
            self._note_heard(poll, polled.epoch)
            self._direct_searches()
            self._direct_jobs()
            if polled.orders:
                self._host.drop(polled.orders.drop_shard)
                for subject in polled.orders.erase:
                    self._host.erase(subject)
            if poll.draining and not (
                self._jobs or self._orders.search or self._host.shard[0] or self.is_wanted()
            ):
                raise _Retired

    def _heartbeat(self) -> Poll:
        errors, self._errors = self._errors, {}
        return Poll(
            self._session.stamp,
            BUILDS,
            self._host.address,
            self._number,
            self.policy.digest,
            holding=tuple(self._searches),
            work={
                problem_id: work
                for problem_id, search in self._searches.items()
                if (work := search.take_work())
            },
            jobs={job_id: job.report() for job_id, job in self._jobs.items()},
            shard=self._host.shard,
            shard_job=self._host.owner,
            checkpoints=self._host.checkpoints,
            stalled=self._trouble(),
            lead=self._lead,
            errors=errors,
            deaf=time.monotonic() - self._answered_at > timing.SILENT,
            draining=self._is_draining(),
            wanted=0 if self._has_drain_file() else self.count(),
        )

    def _trouble(self) -> str:
        if self._session.is_stalled:
            return "the ledger does not answer it, or has no room for its results"
        if self._session.is_full:
            return "the ledger has yet to take its search's verdicts"
        if time.monotonic() - self._prover.offload.busy_since > timing.SILENT:
            return "a step of its search does not end"
        return "it lacks a thread or memory" if time.monotonic() - self._failed_at < timing.SILENT else ""

    def _note_heard(self, poll: Poll, epoch: int) -> None:
        for problem_id, search in self._searches.items():
            if problem_id in poll.work:
                search.heard(poll.work[problem_id])
            if epoch != self._epoch:  # A new coordinator knows of none.
                search.repeat_finds()
        self._epoch = epoch

    def _direct_searches(self) -> None:
        order = self._orders.search
        current = self._searches.pop(order.problem_id, None) if order else None
        for search in self._searches.values():
            search.pause()
        for problem_id in list(self._searches)[:-MAX_PAUSED_SEARCHES]:
            self._searches.pop(problem_id).end()
        if order is not None:
            if current is None or current.id != order.id:
                if current is not None:
                    current.end()
                current = WorkerSearch(order, self._session, self._prover.offload, self._news.set)
                self._tasks.create_task(self._search(order.problem_id, current))
            current.resume(order.advice, self.policy)
            self._searches[order.problem_id] = current

    async def _search(self, problem_id: ProblemId, search: WorkerSearch) -> None:
        """The search is not trusted: a bug in it costs this attempt, and a later order starts another."""
        try:
            await search.run()
        except Exception as error:
            _log.exception("a search failed")
            self._failed_at = time.monotonic() if setback_of(error) == "unable" else self._failed_at
            self._errors[problem_id] = f"{type(error).__name__}: {error}"[:300]
            self._news.set()
            await asyncio.sleep(RETRY_SEARCH_SECONDS)
            if self._searches.get(problem_id) is search:
                del self._searches[problem_id]
        search.forget()
        gc.collect()  # A searcher is full of cycles, and the collector does not count its native arrays.

    def _direct_jobs(self) -> None:
        """A job under way goes on, even if a new coordinator has handed it out again."""
        ordered = {order.job.id: order for order in self._orders.jobs}
        held, self._jobs = self._jobs, {}
        for job_id, (earlier, task, its_pace) in held.items():
            order = ordered.get(job_id)
            same = order and replace(order, handed=earlier.handed, yields=earlier.yields) == earlier
            if order and same and (order.handed == earlier.handed or not task.done()):
                its_pace.handed = order.handed
                self._jobs[job_id] = _Job(ordered.pop(job_id), task, its_pace)
            else:
                task.cancel()
        for job_id, order in ordered.items():
            its_pace = pace.Pace(job_id, order.handed, self._news.set)
            self._jobs[job_id] = _Job(order, self._tasks.create_task(self._do(order, its_pace)), its_pace)

    async def _do(self, order: JobOrder, its_pace: pace.Pace) -> JobReport:
        pace.adopt(its_pace)
        YIELDS.set(order.yields)
        began, ending = time.monotonic(), "was stopped"
        try:
            report = await jobs.do(order, self._session, self._prover, self._folder, self._kept)
            ending = "was handed back" if report.setback else "is done"
        finally:
            _log.info(
                f"a job {ending}", extra={"job": order.job.id, "seconds": round(time.monotonic() - began, 3)}
            )
        self._session.tally["jobs"] += report.setback is None
        self._news.set()
        return report
