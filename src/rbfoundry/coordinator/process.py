"""The coordinator process: follows the catalog, holds or watches the lead, and carries out the scheduler.

Every coordinator serves engineers. The one that the ledger names also directs the workers, and proves that it
is alive by writing to the ledger, so a standby need not reach it to judge it.
"""

import asyncio
import contextlib
import logging
import math
import socket
import time
from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import Changes, Fenced, GetChanges, TakeLead
from rbfoundry.catalog.records import Leader
from rbfoundry.coordinator.beacon import Beacon
from rbfoundry.coordinator.scheduler import Scheduler, Seat
from rbfoundry.coordinator.succession import MISSED_SECONDS, Succession
from rbfoundry.net import messages as m
from rbfoundry.net.clients import CatalogClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.tokens import REVOCATION_SECONDS
from rbfoundry.net.transport import Channel, Peer, Refused, Server, Unreachable

HOLD_SECONDS, SHORTEST_HOLD_SECONDS, IDLE_HOLD_SECONDS = 0.5, 0.05, 0.8
TICK_SECONDS = 0.05
PLAN_SECONDS, YOUNG_PLAN_SECONDS = 0.1, 0.02
PLANNING_SHARE = 0.2
"""The most of its time that a coordinator spends on plans."""
POLLS_A_SECOND = 2000
"""Searching workers swap keys as often as this allows."""
WEIGHTS_A_SECOND = 100
"""How many workers a second get new weights, at most."""

_SENDERS = {
    m.Poll: Role.WORKER,
    m.AwaitLead: Role.WORKER,
    m.BorrowHosts: Role.WORKER,
    m.Publish: Role.LEARNER,
    m.GetOverview: Role.COORDINATOR,
    m.Alive: Role.COORDINATOR,
}
_log = logging.getLogger(__name__)


class Coordinator:
    def __init__(self, number: int, layout: Layout) -> None:
        self.number, self.layout = number, layout
        self.credentials = Credentials(layout.credentials, Role.COORDINATOR)
        self.catalog = CatalogClient(layout, self.credentials)
        self.peers = [Channel(address, self.credentials, Role.COORDINATOR) for address in layout.coordinators]
        self.leader, self.counts = Leader(), api.Counts()
        self.revoked: frozenset[str] = frozenset()
        self.read_at, self._read = -math.inf, asyncio.Event()
        self.withdrawn: tuple[str, ...] = ()
        self.restored_at = 0.0
        self.scheduler: Scheduler | None = None
        self._succession = Succession(number, time.monotonic())
        others = [address for other, address in enumerate(layout.coordinators, 1) if other != number]
        self._beacon = Beacon(others, self.credentials)
        self._missing: asyncio.Handle | None = None
        self._informed, self._leading = asyncio.Event(), asyncio.Event()
        self._followers: dict[str, set[asyncio.Queue[Any]]] = {}
        self._polls: dict[str, asyncio.Future[None]] = {}
        self._peer_of: dict[str, Peer] = {}
        self._planning: asyncio.Handle | None = None
        self._plan_at, self._rested_at, self._rest = math.inf, 0.0, 0.0
        self._overview = m.Overview()
        self._policy, self._policy_at = m.Policy(), 0.0
        self._learner: tuple[api.LearnerStatus, float] | None = None

    async def run(self, listener: socket.socket) -> None:
        server = Server(self.credentials, m.ToCoordinator, self._handle, self._disconnected)
        await server.start(listener)
        try:
            async with asyncio.TaskGroup() as tasks:
                for loop in (self._follow, self._report, self._observe):
                    tasks.create_task(loop())
        finally:
            server.close()
            self.catalog.ledger.close()

    # What the service sees

    @contextlib.contextmanager
    def following(self, name: str) -> Iterator["asyncio.Queue[Any]"]:
        """The changes to a request, job or audit from now on: each its new state, or None if unknown."""
        changes: asyncio.Queue[Any] = asyncio.Queue()
        self._followers.setdefault(name, set()).add(changes)
        try:
            yield changes
        finally:
            self._followers[name].remove(changes)
            if not self._followers[name]:
                del self._followers[name]

    async def read_since(self, moment: float) -> None:
        """Returns once `revoked` holds all that the ledger had at that moment."""
        while self.read_at < moment:
            await self._read.wait()

    def overview(self) -> m.Overview:
        if self.scheduler is None:
            return self._overview
        now, learner = time.monotonic(), None
        if self._learner is not None:
            learner = replace(self._learner[0], silent_seconds=now - self._learner[1])
        return replace(self.scheduler.overview(now), learner=learner)

    def progress(self, request_id: str) -> m.Progress | None:
        if self.scheduler is None:
            return self._overview.requests.get(request_id)
        return self.scheduler.searches.progress(request_id)

    # Following the ledger

    async def _follow(self) -> None:
        version: int | None = None
        while True:
            asked = time.monotonic()
            wait = self._succession.look_seconds if asked - self.read_at < REVOCATION_SECONDS / 2 else 0.0
            changes = await self.catalog.query(GetChanges(version), wait=wait)
            now, version = time.monotonic(), changes.version
            self._succession.saw(changes.leader, asked, now)
            self._learn(changes, now)
            self.read_at = asked
            self._read.set()
            self._read.clear()
            if self.scheduler is None and self._succession.is_due(now):
                leader = await self.catalog.submit(TakeLead(self.number, self.leader))
                if leader.number == self.number:
                    _log.info("leading", extra={"epoch": leader.epoch})
                    changes = await self.catalog.query(GetChanges(None))
                    self.scheduler, version = Scheduler(leader.epoch, time.monotonic()), changes.version
                    self._leading.set()
                    self._learn(changes, time.monotonic())
            self._informed.set()

    def _learn(self, changes: Changes, now: float) -> None:
        self.leader, self.counts, self.revoked = changes.leader, changes.counts, frozenset(changes.revoked)
        self.withdrawn, self.restored_at = changes.withdrawn, changes.restored_at
        if self.scheduler is not None and self.scheduler.epoch != self.leader.epoch:
            _log.warning("another coordinator leads", extra={"epoch": self.leader.epoch})
            self.scheduler = None
            self._leading.clear()
            for worker in list(self._polls):
                self._release(worker)
        if self.scheduler is not None:
            self.scheduler.update(changes, now)
            if changes.requests or changes.jobs or changes.whole:
                self._plan_soon()
        news: dict[str, Any] = dict.fromkeys(self._followers if changes.whole else ())
        news |= {f"job/{job_id}": None for job_id in changes.jobs}
        news |= {f"audit/{audit.id}": audit for audit in changes.audits}
        news |= {f"request/{request.id}": request for request in changes.requests}
        for name, state in news.items():
            for follower in self._followers.get(name, ()):
                follower.put_nowait(state)

    async def _report(self) -> None:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            if (scheduler := self.scheduler) and (news := scheduler.news(time.monotonic())):
                with contextlib.suppress(Fenced):  # `_follow` hears of it next.
                    await self.catalog.submit(news)
                    scheduler.saved(news)

    def _greeted(self) -> None:
        self._succession.greeted(time.monotonic())
        if self._missing:
            self._missing.cancel()
        self._missing = asyncio.get_running_loop().call_later(
            MISSED_SECONDS, lambda: self._succession.missed(time.monotonic())
        )

    async def _observe(self) -> None:
        """As a standby, copy the active coordinator's overview."""
        while True:
            await asyncio.sleep(HOLD_SECONDS)
            overview = None
            if self.scheduler is None and self.leader.number:
                overview = await self.ask(self.leader.number)
                self._overview = overview or m.Overview(warnings=("the active coordinator does not answer",))
            self._succession.observed(
                bool(self.scheduler or (overview and overview.workers)), time.monotonic()
            )

    async def ask(self, number: int) -> m.Overview | None:
        """Another coordinator's overview, if it answers."""
        try:
            return await self.peers[number - 1].call(m.GetOverview(), m.Overview, 2 * HOLD_SECONDS)
        except (Unreachable, Refused, IndexError):
            return None

    # Directing workers

    def _plan_soon(self, seconds: float = 0.0) -> None:
        """A plan for news may be one rest early, which the next plan makes up for."""
        now = time.monotonic()
        rested_at = self._rested_at if seconds else self._rested_at - self._rest
        if (due := max(now + seconds, rested_at)) < self._plan_at:
            if self._planning:
                self._planning.cancel()
            self._planning, self._plan_at = asyncio.get_running_loop().call_later(due - now, self._plan), due

    def _plan(self) -> None:
        self._plan_at, now, used = math.inf, time.monotonic(), time.thread_time()
        if scheduler := self.scheduler:
            self._beacon.feed()
            try:
                for seat in scheduler.plan(now):
                    self._release(seat.stamp.worker)
            finally:
                self._rest = (time.thread_time() - used) / PLANNING_SHARE
                self._rested_at = max(self._rested_at, now) + self._rest
                self._plan_soon(YOUNG_PLAN_SECONDS if scheduler.has_young else PLAN_SECONDS)

    def _release(self, worker: str) -> None:
        if held := self._polls.pop(worker, None):
            _end(held)

    async def _handle(self, message: m.ToCoordinator, peer: Peer) -> object:
        if isinstance(message, m.Hello):
            return None
        if peer.role is not _SENDERS[type(message)]:
            raise Refused(f"a {peer.role} may not send {type(message).__name__}")
        if isinstance(message, m.Alive):
            self._greeted()
            return None
        if isinstance(message, m.GetOverview):
            return self.overview()
        if isinstance(message, m.AwaitLead):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._leading.wait(), m.AWAIT_LEAD_SECONDS)
            return self._leading.is_set()
        await self._informed.wait()
        if isinstance(message, m.Poll):
            self._succession.polled(time.monotonic())
        scheduler = self._active()
        match message:
            case m.Poll():
                return await self._poll(scheduler, message, peer)
            case m.BorrowHosts():
                self._plan_soon()
                return scheduler.lend(message.worker, message.most, time.monotonic())
            case m.Publish():
                self._publish(message, len(scheduler.seats))
        return None

    def _active(self) -> Scheduler:
        if self.scheduler is None:
            raise Refused(f"coordinator {self.number} is a standby")
        return self.scheduler

    async def _poll(self, scheduler: Scheduler, poll: m.Poll, peer: Peer) -> m.Polled:
        seat, replan = scheduler.heard(poll, time.monotonic())
        if seat is None:
            return m.Polled(poll.seen, fenced=True)
        worker = poll.stamp.worker
        self._peer_of[worker] = peer
        self._release(worker)
        if replan:
            self._plan_soon()
        if not _has_news(seat, poll):
            busy = min(HOLD_SECONDS, max(SHORTEST_HOLD_SECONDS, len(scheduler.seats) / POLLS_A_SECOND))
            idle = HOLD_SECONDS if seat.jobs else IDLE_HOLD_SECONDS
            loop = asyncio.get_running_loop()
            held = self._polls[worker] = loop.create_future()
            timer = loop.call_later(idle if seat.search is None else busy, _end, held)
            await held
            timer.cancel()
            self._active()
            if self._polls.get(worker, held) is not held:
                return m.Polled(poll.seen)  # The worker has polled again, and will not read this.
        seat.answer(time.monotonic())
        policy = self._policy if self._policy.digest not in ("", poll.policy) else None
        orders = seat.orders if _has_news(seat, poll) else None
        keys, replica = scheduler.keys_for(seat), self.catalog.ledger.leader
        return m.Polled(seat.number, orders, policy, keys, workers=len(scheduler.seats), replica=replica)

    def _publish(self, message: m.Publish, workers: int) -> None:
        now, first = time.monotonic(), not self._policy.digest
        self._learner = message.status, now
        if first or now - self._policy_at >= max(1.0, workers / WEIGHTS_A_SECOND):
            self._policy, self._policy_at = message.policy, now
        for worker in list(self._polls) if first else ():
            self._release(worker)

    def _disconnected(self, peer: Peer) -> None:
        for worker in [worker for worker, its_peer in self._peer_of.items() if its_peer is peer]:
            del self._peer_of[worker]
            self._release(worker)
            if self.scheduler is not None:
                _log.info("lost a worker", extra={"worker": worker})
                self.scheduler.lose(worker)
                self._plan_soon()


def _end(held: "asyncio.Future[None]") -> None:
    if not held.done():
        held.set_result(None)


def _has_news(seat: Seat, poll: m.Poll) -> bool:
    return seat.number not in (0, poll.seen)
