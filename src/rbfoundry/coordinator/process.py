"""The coordinator process: follows the catalog, holds or watches the lead, and carries out the scheduler.

Every coordinator serves engineers. The one that the ledger names also directs the workers, and proves that it
is alive by writing to the ledger, so a standby need not reach it to judge it.
"""

import asyncio
import contextlib
import gc
import logging
import math
import socket
import time

from rbfoundry import api
from rbfoundry.catalog.commands import Changes, Cursor, Fenced, GetChanges, TakeLead
from rbfoundry.catalog.records import Leader
from rbfoundry.cluster import messages as m
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.garbage import LARGE, sweep
from rbfoundry.coordinator.holding import MOST_IN_A_TURN, Holding
from rbfoundry.coordinator.leading.beacon import Beacon
from rbfoundry.coordinator.leading.succession import Succession
from rbfoundry.coordinator.learner_watch import LearnerWatch
from rbfoundry.coordinator.overview import overview
from rbfoundry.coordinator.scheduler import Scheduler
from rbfoundry.coordinator.slices import SLICE_SECONDS, in_slices, one_slice
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.ledger_wire import ShareMoves
from rbfoundry.net.tokens import REVOCATION_SECONDS
from rbfoundry.net.transport import Channel, Peer, Refused, Server, Unreachable
from rbfoundry.system.tasks import wait_at_most

PLAN_SECONDS, BUSY_PLAN_SECONDS = 0.1, 0.025
"""How often the scheduler's timers are looked at. News is planned for at once."""
PLAN_GAP, LONGEST_PLAN_GAP = 20e-6, 0.01
"""The rest after a plan that has finished its work, for each worker and at most. News gathers meanwhile."""
LISTED_A_SECOND = 600
"""The workers and searches that overviews look at, while nobody asks for a fresh one."""

_SENDERS = {
    m.Poll: Role.WORKER,
    m.OldPoll: Role.WORKER,
    m.AwaitLead: Role.WORKER,
    m.BorrowHosts: Role.WORKER,
    m.CountHosts: Role.WORKER,
    m.GetShelves: Role.WORKER,
    m.Publish: Role.LEARNER,
    m.Shelve: Role.LEARNER,
    m.GetOverview: Role.COORDINATOR,
    m.Alive: Role.COORDINATOR,
}
_log = logging.getLogger(__name__)


class Coordinator:
    def __init__(self, number: int, layout: Layout) -> None:
        self.number, self.layout = number, layout
        self.credentials = Credentials(layout.credentials, Role.COORDINATOR)
        self.catalog = CatalogClient(layout, self.credentials)
        for own in layout.coordinators[number - 1 : number]:
            self.catalog.ledger.directory.coordinator = number, str(own)
        self.peers = [Channel(address, self.credentials, Role.COORDINATOR) for address in layout.coordinators]
        self.leader, self.counts = Leader(), api.Counts()
        self.revoked: frozenset[str] = frozenset()
        self.read_at, self._read = -math.inf, asyncio.Event()
        self._asked: list[float] = []
        """When each read of the changes began that is under way."""
        self.withdrawn: list[str] = []
        self.restored_as = self._ledger = ""
        self.scheduler: Scheduler | None = None
        self._succession = Succession(number, time.monotonic())
        others = [address for other, address in enumerate(layout.coordinators, 1) if other != number]
        self._beacon = Beacon(others, self.credentials)
        self._missing: asyncio.Handle | None = None
        self._informed, self._is_leading = asyncio.Event(), False
        self._due, self._tried, self._has_news = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._won: Leader | None = None
        self._fit, self._is_reading = 0, False
        self._polls, self._watchers = Holding(), Holding()
        self._entering = asyncio.Semaphore(4 * MOST_IN_A_TURN)
        """Spreads polls that come together, as all do at a takeover, over several turns of the loop."""
        self._peer_of: dict[str, Peer] = {}
        self._workers_at: dict[Peer, set[str]] = {}
        self._planning: asyncio.Handle | None = None
        self._plan_at, self._rests_until = math.inf, -math.inf
        self._overview, self._observed_at = m.Overview(), -math.inf
        self._viewers: list[asyncio.Future[None]] = []
        self._is_viewed = asyncio.Event()
        self._learner = LearnerWatch()

    async def run(self, listener: socket.socket) -> None:
        server = Server(self.credentials, m.ToCoordinator, self._handle, self._disconnected)
        await server.start(listener)
        try:
            async with asyncio.TaskGroup() as tasks:
                for loop in (self._follow, self._take_lead, self._report, self._observe, self._survey):
                    tasks.create_task(loop())
                tasks.create_task(self._follow_revocations())
                others = [peer for other, peer in enumerate(self.peers, 1) if other != self.number]
                tasks.create_task(self.catalog.ledger.directory.follow(others))
                tasks.create_task(sweep(lambda: max(self._size(), self._fit)))
        finally:
            server.close()
            self.catalog.ledger.close()

    # What the service sees

    async def read_since(self, moment: float) -> None:
        """Returns once `revoked` holds all that the ledger had at that moment."""
        while self.read_at < moment:
            await self._read.wait()

    @property
    def prefers_the_standby(self) -> bool:
        """Whether it has much to direct, while another coordinator is there to serve batches."""
        is_watched = time.monotonic() < self._observed_at + timing.SILENT
        return self.scheduler is not None and is_watched and self._size() > LARGE

    def overview(self) -> m.Overview:
        """The latest that was made, which is at most a moment old."""
        return self._learner.added_to(self._overview, time.monotonic()) if self.scheduler else self._overview

    async def fresh_overview(self) -> m.Overview:
        """On the active coordinator, one that was begun after this call."""
        if self.scheduler is not None:
            self._viewers.append(made := asyncio.get_running_loop().create_future())
            self._is_viewed.set()
            await made
        return self.overview()

    async def _survey(self) -> None:
        """Thousands of calls a second may each want the overview, so they share it."""
        while True:
            await wait_at_most(max(PLAN_SECONDS, self._listed() / LISTED_A_SECOND), self._is_viewed)
            self._is_viewed.clear()
            viewers, self._viewers = self._viewers, []
            if scheduler := self.scheduler:
                self._overview = await in_slices(overview(scheduler, time.monotonic()))
            for made in (made for made in viewers if not made.done()):
                made.set_result(None)

    def _listed(self) -> int:
        return len(self._overview.workers) + len(self.scheduler.searches.active if self.scheduler else ())

    def _size(self) -> int:
        if self.scheduler is None:
            return self._fit
        searches = self.scheduler.searches
        return len(self.scheduler.workers) + max(len(searches.active), len(searches.requests))

    # Following the ledger

    async def _follow(self) -> None:
        """It only reads, so engineers are served even while the ledger takes no writes."""
        cursor: Cursor | None = None
        ahead: asyncio.Task[tuple[Changes, float]] | None = None
        while True:
            if self._won is not None and ahead is None:
                _log.info("leading", extra={"epoch": self._won.epoch})
                self.scheduler = Scheduler(self._won.epoch, time.monotonic())
                cursor, self._won = None, None
                self._informed.clear()  # Polls would only slow the reading of what is open.
            changes, asked = await (ahead or self._next_page(cursor))
            now, cursor = time.monotonic(), changes.cursor
            # The ledger lists more of the open work while the scheduler takes in this page.
            ahead = asyncio.create_task(self._next_page(cursor, changes)) if cursor.listing else None
            self._succession.saw(changes.leader, asked, now)
            self._note_read(changes, asked)
            await self._learn(changes, now)
            if self.scheduler is None and self._won is None and self._succession.is_due(now):
                self._due.set()
                self._tried.clear()
                await wait_at_most(timing.LOOK, self._tried)
            elif self.scheduler is None or self.scheduler.informed:
                self._informed.set()

    async def _follow_revocations(self) -> None:
        """Every engineer's call needs them, so they are read apart whenever a page of changes takes long."""
        while True:
            await asyncio.sleep(REVOCATION_SECONDS / 8)
            if time.monotonic() >= self.read_at + REVOCATION_SECONDS / 2:
                self._note_read(*await self._ask(GetChanges(None, leading=False)))

    def _note_read(self, changes: Changes, asked: float) -> None:
        if asked >= self.read_at:
            self.revoked, self.restored_as = frozenset(changes.revoked), changes.restored_as
            self.counts, self.withdrawn, self.read_at = changes.counts, changes.withdrawn, asked
            self._read.set()
            self._read.clear()

    async def _next_page(self, cursor: Cursor | None, unread: Changes | None = None) -> tuple[Changes, float]:
        families = (
            self.scheduler.searches.wanted(set(unread.families if unread else ())) if self.scheduler else ()
        )
        query = GetChanges(cursor, families, self.scheduler is not None)
        return await self._ask(query, 0.0 if self._due.is_set() else self._succession.look_seconds)

    async def _ask(self, query: GetChanges, wait: float = 0.0) -> tuple[Changes, float]:
        """Also returns when it was asked for."""
        self._asked.append(asked := time.monotonic())
        try:
            return await self.catalog.query(query, wait=wait), asked
        finally:
            self._asked.remove(asked)

    async def _take_lead(self) -> None:
        while await self._due.wait():
            seen, stranded = self.leader, self._succession.has_stranded(time.monotonic())
            leader = await self.catalog.submit(TakeLead(self.number, seen, stranded))
            self._won = leader if self._succession.won(seen, leader) else None
            self._due.clear()
            self._tried.set()

    async def _learn(self, changes: Changes, now: float) -> None:
        self.leader = changes.leader
        self._ledger, self._fit, self._is_reading = changes.ledger, changes.staff.fit, changes.is_reading
        self._learner.saw(changes.lineage, changes.counts.verdicts, now)
        if self.scheduler is not None and not self.scheduler.is_named_in(changes):
            self._step_down(self.leader.epoch)
        if self.scheduler is not None:
            self._plan_soon()
            await in_slices(self.scheduler.update(changes, now))
        if self.scheduler is not None:
            if self.scheduler.informed and not self._is_leading:
                self._is_leading = True
                self._watchers.release_all()
            self._plan_soon()

    def _hear_of(self, lead: m.Lead) -> None:
        """One that is cut off from the ledger learns that it is deposed from its successor or a worker."""
        if self.scheduler is not None and lead.outranks(self.scheduler.lead):
            self._step_down(lead.epoch)

    def _step_down(self, epoch: int) -> None:
        _log.warning("another coordinator leads", extra={"epoch": epoch})
        self.scheduler = None
        asyncio.get_running_loop().call_later(timing.TAKEOVER, gc.collect)  # It was full of cycles.
        self._is_leading = False
        self._informed.set()
        self._polls.release_all()

    async def _report(self) -> None:
        while True:
            await wait_at_most(timing.PULSE / 3, self._has_news)
            self._has_news.clear()
            while (scheduler := self.scheduler) and scheduler.has_news(time.monotonic()):
                news = scheduler.news(time.monotonic())
                version = 0
                with contextlib.suppress(Fenced):  # `_follow` hears of it next.
                    version = await self.catalog.submit(news)
                scheduler.saved(news, version)

    def _greeted(self, in_touch: bool) -> None:
        self._succession.greeted(time.monotonic(), in_touch)
        if self._missing:
            self._missing.cancel()
        self._missing = asyncio.get_running_loop().call_later(
            timing.MISSED, lambda: self._succession.missed(time.monotonic())
        )

    async def _observe(self) -> None:
        """As a standby, copy the active coordinator's overview."""
        while True:
            await asyncio.sleep(timing.hold(timing.HOLD, 2 * self._fit))
            copy = None
            if self.scheduler is None and self.leader.number:
                copy = await self.ask(self.leader.number, fresh=False)
                self._overview = copy or m.Overview(warnings=("the active coordinator does not answer",))
            working = copy.fit if copy else frozenset()
            self._succession.observed(
                None if self.scheduler else working, time.monotonic(), self._fit, self._is_reading
            )

    async def ask(self, number: int, fresh: bool = True) -> m.Overview | None:
        """Another coordinator's overview, if it answers."""
        try:
            return await self.peers[number - 1].call(m.GetOverview(fresh), m.Overview, 2 * timing.HOLD)
        except (Unreachable, Refused, IndexError):
            return None

    # Directing workers

    def _plan_soon(self, seconds: float = 0.0) -> None:
        now = time.monotonic()
        if (due := max(now + seconds, self._rests_until)) < self._plan_at:
            if self._planning:
                self._planning.cancel()
            self._planning, self._plan_at = asyncio.get_running_loop().call_later(due - now, self._plan), due

    def _plan(self) -> None:
        """A long plan is followed by as long a rest, in which the loop turns quickly for all else."""
        self._plan_at, now, began = math.inf, time.monotonic(), time.thread_time()
        if scheduler := self.scheduler:
            in_touch = now < min(self._asked, default=now) + timing.OUT_OF_TOUCH
            self._beacon.feed(m.Alive(scheduler.lead, in_touch))
            self._plan_soon(PLAN_SECONDS)  # In case this plan raises.
            for worker in scheduler.plan(now, one_slice):
                if worker.pressing == worker.number:
                    self._polls.release(worker.name)
            took, gap = time.thread_time() - began, min(len(scheduler.workers) * PLAN_GAP, LONGEST_PLAN_GAP)
            if scheduler.is_behind:
                gap = 2 * SLICE_SECONDS + took * (not scheduler.is_adopting)
            self._plan_at, self._rests_until = math.inf, time.monotonic() + gap
            usual = BUSY_PLAN_SECONDS if scheduler.is_pressed else PLAN_SECONDS
            self._plan_soon(0.0 if scheduler.is_behind and scheduler.informed else usual)
            if scheduler.has_news(now):
                self._has_news.set()

    async def _handle(self, message: m.ToCoordinator, peer: Peer) -> object:
        if isinstance(message, m.Hello):
            return None
        if isinstance(message, ShareMoves):
            return await self.catalog.ledger.directory.tell(message, peer.role)
        if peer.role is not _SENDERS[type(message)]:
            raise Refused(f"a {peer.role} may not send {type(message).__name__}")
        if isinstance(message, m.Alive):
            self._hear_of(message.lead)
            self._greeted(message.in_touch)
            return None
        if isinstance(message, m.GetOverview):
            self._observed_at = time.monotonic()
            return await self.fresh_overview() if message.fresh else self.overview()
        if isinstance(message, m.AwaitLead):
            if not self._is_leading:
                await self._watchers.hold(str(id(peer)), m.AWAIT_LEAD_SECONDS)
            return self._is_leading
        await self._informed.wait()
        if isinstance(message, m.Poll):
            await self._entering.acquire()
            asyncio.get_running_loop().call_soon(self._entering.release)
            self._hear_of(message.lead)
            if self._is_fit(message):
                self._succession.polled(message.stamp.worker, time.monotonic())
        scheduler = self._active()
        match message:
            case m.Poll():
                return await self._poll(scheduler, message, peer)
            case m.OldPoll():
                scheduler.heard_outdated(message.stamp, time.monotonic())
                self._plan_soon(PLAN_SECONDS)
                await asyncio.sleep(timing.HOLD)  # It would ask again at once.
                raise Refused("this worker runs an earlier release: upgrade it")
            case m.BorrowHosts():
                self._plan_soon()
                return scheduler.lend(message, time.monotonic())
            case m.CountHosts():
                return scheduler.awaited_hosts
            case m.GetShelves():
                return self._learner.shelves_for(message.held, time.monotonic())
            case m.Shelve():
                return self._learner.shelve(message)
            case m.Publish():
                if self._learner.heard(message, len(scheduler.workers), time.monotonic()):
                    self._polls.release_all()
        return None

    def _is_fit(self, poll: m.Poll) -> bool:
        is_barred = any(build in self.withdrawn for build in poll.builds)
        return poll.lead.ledger == self._ledger and not (poll.stalled or poll.draining or is_barred)

    def _active(self) -> Scheduler:
        if self.scheduler is None:
            raise Refused(f"coordinator {self.number} is a standby")
        return self.scheduler

    async def _poll(self, scheduler: Scheduler, poll: m.Poll, peer: Peer) -> m.Polled:
        if poll.deaf:  # Until it hears this, it would hear no orders either, so it counts as silent.
            return m.Polled(poll.seen)
        record, replan = scheduler.heard(poll, time.monotonic())
        if record is None:
            return m.Polled(poll.seen, fenced=True)
        worker = poll.stamp.worker
        if self._peer_of.get(worker) is not peer:
            self._peer_of[worker] = peer
            self._workers_at.setdefault(peer, set()).add(worker)
        if replan:
            self._plan_soon()
        held = self._polls.hold(worker, scheduler.hold(record))
        if record.must_hear(poll.seen):
            self._polls.release(worker)
        await held
        if self._active() is not scheduler:
            raise Refused(f"coordinator {self.number} has begun another epoch")
        scheduler.answered(record, time.monotonic())
        policy = self._learner.policy if self._learner.policy.digest not in ("", poll.policy) else None
        orders = None if record.number in (0, poll.seen) else record.orders
        workers, replica = len(scheduler.workers), self.catalog.ledger.leader
        shelves = self._learner.shelves.version
        return m.Polled(record.number, orders, policy, False, workers, replica, scheduler.epoch, shelves)

    def _disconnected(self, peer: Peer) -> None:
        for worker in [name for name in self._workers_at.pop(peer, ()) if self._peer_of.get(name) is peer]:
            del self._peer_of[worker]
            self._polls.release(worker)
            if self.scheduler is not None:
                _log.info("lost a worker", extra={"worker": worker})
                self.scheduler.lose(worker)
                self._plan_soon()
