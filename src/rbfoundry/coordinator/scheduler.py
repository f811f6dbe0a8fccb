"""The active coordinator's mind: catalog changes, heartbeats and the time go in, and orders come out.

It does no I/O and reads no clock. All that it holds can be rebuilt from the ledger and the next heartbeats,
so losing it costs time and nothing else.
"""

import math
from collections import Counter
from dataclasses import dataclass, field
from itertools import chain
from operator import attrgetter
from typing import Any

from msgspec.structs import replace

from rbfoundry.api import WorkerStatus
from rbfoundry.catalog.commands import Changes, Supervise
from rbfoundry.catalog.records import AnyJob, CheckJob, LiveJob, Stamp
from rbfoundry.coordinator.backlog import Backlog, is_awaited, is_background
from rbfoundry.coordinator.gossip import Cursor, Gossip
from rbfoundry.coordinator.retries import Retries
from rbfoundry.coordinator.searches import SURVIVAL_SECONDS, Search, Searches, added
from rbfoundry.coordinator.shares import YOUNG_SECONDS, divide
from rbfoundry.coordinator.succession import PULSE_SECONDS
from rbfoundry.net.messages import JobOrder, JobReport, Orders, Overview, Poll, SearchOrder

LATE_SECONDS = 0.25
"""A worker polls again as soon as it is answered. After this, its search is given another as well."""
SILENT_SECONDS = 4.0
"""After this, a worker's work goes to others."""
LEASE_SECONDS = 10.0
"""After this, its lease is ended, and what it then sends does not count."""
LOAN_SECONDS = 2.5
CHECKPOINT_SECONDS = 5.0
STALL_SECONDS = 1.0
"""A longer gap between two calls means that this process stood still, which is no fault of the workers."""
MEMORY_SECONDS = 4.0
"""How far back an engineer's recent share of the workers looks."""
KEYS_A_POLL = 4096
LEAST_SPEED = 0.02
_SERIAL_BITS = 32


@dataclass(slots=True)
class Seat:
    """One life of one worker. `lent_to` is the worker for whose sharded check it is a host.

    It has one job at most, but for a live run that somebody waits for, which may go beside another.
    """

    stamp: Stamp
    heard: float
    answered: float = math.inf
    present: bool = False
    stalled: bool = False
    speed: float = 1.0
    builds: tuple[str, ...] = ()
    shard_address: str = ""
    has_shard: bool = False
    holding: tuple[int, ...] = ()
    proving: tuple[int, ...] = ()
    search: int | None = None
    stream: int = 0
    rank: int = 0
    since: float = 0.0
    cursor: Cursor = field(default_factory=Cursor)
    jobs: dict[str, JobOrder] = field(default_factory=dict)
    progress: dict[str, Any] = field(default_factory=dict)
    lent_to: str | None = None
    lent_at: float = 0.0
    checked: int = 0
    orders: Orders = field(default_factory=Orders)
    number: int = 0
    idle: bool = False

    @property
    def machine(self) -> str:
        return self.shard_address.rpartition(":")[0]

    def answer(self, now: float) -> None:
        """Its orders are sent. Their search counts as held, however often they change before it says so."""
        self.answered = now
        if self.orders.search and self.orders.search.id not in self.holding:
            self.holding += (self.orders.search.id,)


class Scheduler:
    def __init__(self, epoch: int, now: float) -> None:
        self.epoch = epoch
        self.seats: dict[str, Seat] = {}
        self.searches = Searches()
        self.backlog = Backlog()
        self._retries = Retries()
        self._gossip = Gossip()
        self._now = now
        self._unspent, self._speed = 0.0, 1.0
        self._unsaved_since: float | None = None
        self._withdrawn: frozenset[str] = frozenset()
        self._fenced: dict[str, int] = {}
        self._expired: list[Stamp] = []
        self._recent: dict[str, float] = {}
        self._charged: Counter[str] = Counter()
        self._number = epoch << _SERIAL_BITS
        self._began = self._pulsed = self._checkpointed = now
        self._inherited: list[AnyJob] = []

    def update(self, changes: Changes, now: float) -> None:
        self._settle(now)
        self._withdrawn = frozenset(changes.withdrawn)
        self.searches.update(changes, now)
        self.backlog.update(changes, now)
        if changes.whole:
            self._inherited = [job for job in changes.jobs.values() if isinstance(job, CheckJob)]
        for stamp in changes.leases:
            self.seats.setdefault(stamp.worker, Seat(stamp, now))

    def heard(self, poll: Poll, now: float) -> tuple[Seat | None, bool]:
        """Returns the worker's seat, or None if it is fenced out, and whether it is worth planning again."""
        self._advance(now)
        stamp, seat = poll.stamp, self.seats.get(poll.stamp.worker)
        if stamp.epoch <= self._fenced.get(stamp.worker, 0) or (seat and stamp.epoch < seat.stamp.epoch):
            return None, False
        if seat is None or seat.stamp != stamp:
            self.lose(stamp.worker)
            seat = self.seats[stamp.worker] = Seat(stamp, now)
        arrived, was_ready = not seat.present, self._is_ready(seat)
        if arrived:
            seat.number = 0  # It keeps what it is doing until a plan has taken that into account.
        won = self.searches.open.keys() & set(poll.proving).difference(seat.proving)
        truces = [self.searches.open[search_id].call_truce(now) for search_id in won]
        seat.answered, seat.stalled, seat.speed = math.inf, poll.stalled, poll.speed
        seat.heard, seat.present, seat.holding, seat.proving = now, True, poll.holding, poll.proving
        seat.builds, seat.shard_address, seat.has_shard = poll.builds, poll.shard_address, poll.has_shard
        tried = False
        for search_id, work in poll.work.items():
            seat.checked += work.effort.checked
            if search := self.searches.open.get(search_id):
                tried |= not search.effort.proposed
                search.effort = added(search.effort, work.effort)
                search.failures.extend([work.last_failure] if work.last_failure else [])
                if search_id == seat.search and now - seat.since >= SURVIVAL_SECONDS:
                    search.losses = 0
        for family, keys in poll.keys.items():
            self._gossip.hear(family, keys)
        for job_id, report in poll.jobs.items() if arrived else ():
            job = self.backlog.jobs.get(job_id)
            if job and not any(job_id in other.jobs for other in self.seats.values()):
                seat.jobs[job_id] = JobOrder(job, report.handed)
        seat.progress = poll.progress
        finished = [self._hear_of_job(seat, job_id, report) for job_id, report in poll.jobs.items()]
        return seat, any(finished) or tried or any(truces) or was_ready != self._is_ready(seat)

    def _hear_of_job(self, seat: Seat, job_id: str, report: JobReport) -> bool:
        """Returns whether this has freed the seat of it."""
        if job_id not in seat.jobs or seat.jobs[job_id].handed != report.handed:
            return False
        if report.setback:
            self._retries.note(job_id, seat.stamp.worker, seat.machine, report.setback, self._now)
            self._take_job(seat, job_id)
        elif report.done and job_id not in self.backlog.jobs:  # Others end when the ledger says so.
            del seat.jobs[job_id]
        return job_id not in seat.jobs

    def keys_for(self, seat: Seat) -> bytes:
        """The keys to send with a worker's orders."""
        search = self.searches.open.get(seat.orders.search.id) if seat.orders.search else None
        if search is None:
            return b""
        return self._gossip.tell(search.family, seat.cursor, KEYS_A_POLL)

    def lose(self, worker: str) -> None:
        """The worker cannot be reached. Its lease runs on for now, but its work goes to others."""
        if seat := self.seats.get(worker):
            if search := self.searches.open.get(seat.search or 0):
                search.lose_worker()
            seat.present, seat.search, seat.lent_to = False, None, None
            self._take_jobs(seat)

    def lend(self, borrower: str, most: int, now: float) -> list[str]:
        """Reserve hosts for a sharded check, and return their addresses. Those that it has, it keeps."""
        own = [seat for seat in self.seats.values() if seat.lent_to == borrower]
        usable = self._usable()
        free = [seat for seat in usable if seat.lent_to is None]
        free.sort(
            key=lambda seat: (
                not seat.has_shard,
                seat.stamp.worker != borrower,
                bool(seat.jobs),
                seat.stamp.worker,
            )
        )
        if self.searches.open:
            free = free[: max(0 if own else 1, len(free) - len(usable) // 2)]
        hosts = [*own, *free][:most]
        for seat in own:
            seat.lent_to = None
        for seat in hosts:
            seat.lent_to, seat.lent_at = borrower, now
        return [seat.shard_address for seat in hosts]

    def plan(self, now: float) -> list[Seat]:
        """Decide who does what. Returns the seats whose new orders should not wait for a poll to end."""
        self._settle(now)
        for seat in list(self.seats.values()):
            if seat.present and now - seat.heard > SILENT_SECONDS:
                self.lose(seat.stamp.worker)
            if seat.search not in self.searches.open:
                seat.search = None
            if now - seat.lent_at > LOAN_SECONDS:
                seat.lent_to = None
            if now - seat.heard > LEASE_SECONDS:
                self._fenced[seat.stamp.worker] = seat.stamp.epoch
                self._expired.append(self.seats.pop(seat.stamp.worker).stamp)
            elif self._withdrawn and not self._withdrawn.isdisjoint(seat.builds):
                seat.search = None
                self._take_jobs(seat)
        usable = self._usable()
        self._place_jobs(usable)
        self._place_searches([seat for seat in usable if self._is_ready(seat)])
        return [seat for seat in self.seats.values() if seat.present and self._reorder(seat)]

    @property
    def has_young(self) -> bool:
        """Whether shares change so fast that plans should be frequent."""
        return any(search.served < YOUNG_SECONDS and search.workers for search in self.searches.open.values())

    def news(self, now: float) -> Supervise | None:
        """What the ledger should hear now, if anything. It is repeated until `saved` is called with it."""
        self._settle(now)
        time_up = self.searches.time_up({search for seat in self._usable() for search in seat.proving})
        if not (time_up or self._expired or now >= self._pulsed + PULSE_SECONDS):
            return None
        efforts = {request_id: self.searches.effort(request_id) for request_id in time_up}
        if now >= self._checkpointed + CHECKPOINT_SECONDS:
            self._checkpointed = now
            efforts |= self.searches.efforts()
        self._pulsed = self._unsaved_since = now
        efforts |= self.searches.ended
        return Supervise(self.epoch, efforts, tuple(time_up), tuple(self._expired), self.searches.near_end())

    def saved(self, news: Supervise) -> None:
        self._unsaved_since = None
        self._expired = [stamp for stamp in self._expired if stamp not in news.expired]
        for request_id, effort in news.efforts.items():
            if self.searches.ended.get(request_id) == effort:
                del self.searches.ended[request_id]

    def overview(self, now: float) -> Overview:
        present = [seat for seat in self.seats.values() if seat.present]
        barred = len(present) - len(self._usable())
        warnings = [f"{barred} workers run a withdrawn build and get no work: upgrade them"] if barred else []
        if not present:
            warnings.append("no worker is connected, so requests queue: start one with `rbfoundry worker`")
        warnings += [
            f"{search.losses} workers in a row died searching {search.scope}, so it gets only one"
            for search in self.searches.open.values()
            if search.suspect
        ]
        ids = [*self.searches.efforts(), *self.searches.ended]
        return Overview(
            requests={
                request_id: progress for request_id in ids if (progress := self.searches.progress(request_id))
            },
            running={
                job_id: {} if isinstance(order.job, LiveJob) else seat.progress
                for seat in present
                for job_id, order in seat.jobs.items()
            },
            workers=tuple(
                WorkerStatus(
                    seat.stamp.worker,
                    self._doing(seat),
                    seat.stamp.epoch,
                    now - seat.heard,
                    seat.checked,
                    seat.shard_address,
                )
                for seat in present
            ),
            searches=len(self.searches.open),
            jobs=len(self.backlog.jobs),
            barred=0 < barred == len(present),
            warnings=tuple(warnings),
        )

    def _doing(self, seat: Seat) -> str:
        search = self.searches.open.get(seat.search or 0)
        tasks = [f"search {search.scope} within {search.shape.budget}"] if search else []
        tasks += [type(order.job).__name__.removesuffix("Job").lower() for order in seat.jobs.values()]
        tasks += ["shard"] if seat.lent_to else []
        return ", ".join(tasks) or "idle"

    def _advance(self, now: float) -> None:
        elapsed, self._now = now - self._now, now
        if elapsed > STALL_SECONDS:
            for seat in self.seats.values():
                seat.heard += elapsed
                seat.answered += elapsed
        else:
            self._unspent += elapsed

    def _settle(self, now: float) -> None:
        """Charge the time since the last call to the searches and their engineers."""
        self._advance(now)
        seconds, self._unspent = self._unspent, 0.0
        # While the ledger takes no writes, a winner could not be saved, so requests' clocks stand still.
        if self._charged and (self._unsaved_since is None or now - self._unsaved_since < STALL_SECONDS):
            self.searches.spend(seconds, self._speed)
        kept = math.exp(-seconds * self._speed / MEMORY_SECONDS)
        recent = {name: share * kept for name, share in self._recent.items() if share * kept > 1e-3}
        for name, workers in self._charged.items():
            recent[name] = recent.get(name, 0.0) + workers * (1 - kept)
        self._recent = recent

    def _usable(self) -> list[Seat]:
        present = [seat for seat in self.seats.values() if seat.present]
        return [s for s in present if self._withdrawn.isdisjoint(s.builds)] if self._withdrawn else present

    def _is_ready(self, seat: Seat) -> bool:
        """One that is not keeps its orders, but nothing counts on it."""
        return seat.present and not seat.stalled and self._now - seat.answered < LATE_SECONDS

    def _take_jobs(self, seat: Seat) -> None:
        for job_id in list(seat.jobs):
            self._take_job(seat, job_id)

    def _take_job(self, seat: Seat, job_id: str) -> None:
        job = seat.jobs.pop(job_id).job
        self.backlog.give_back(job)
        if not isinstance(job, LiveJob):
            seat.progress = {}
            for host in self.seats.values():
                if host.lent_to == seat.stamp.worker:
                    host.lent_to = None  # The next director finds its shards there.

    def _place_jobs(self, usable: list[Seat]) -> None:
        searching, running = bool(self.searches.open), []
        for seat, job in [(one, order.job) for one in usable if one.jobs for order in one.jobs.values()]:
            if not self.backlog.is_open(job):  # It is done, or its next try is queued.
                self._retries.note(job.id, seat.stamp.worker, seat.machine, None, self._now)
                self._take_job(seat, job.id)
            elif is_background(job) and (searching or self.backlog.jobs or seat.lent_to):
                self._take_job(seat, job.id)
            else:
                running.append(job)
        self._retries.keep(self.backlog.may_return)
        awaited = {proof.key for winner in self.searches.winners() for proof in winner.proofs}
        if self._now < self._began + SILENT_SECONDS and not all(seat.present for seat in self.seats.values()):
            # A worker that has not found this coordinator yet may be hours into one of them.
            running += [job for job in self._inherited if job not in running and self.backlog.is_open(job)]
        startable = self.backlog.startable(running, awaited, len(usable), searching, self._now)
        if (first := next(startable, None)) is None:
            return
        ready = [seat for seat in usable if len(seat.jobs) < 2 and self._is_ready(seat)]
        ready.sort(key=lambda seat: (seat.lent_to is not None, seat.search is not None, -seat.since))
        free = {seat.stamp.worker: seat.machine for seat in ready if not seat.jobs}
        occupied = {seat.stamp.worker: seat.machine for seat in ready if seat.jobs}
        passed = []
        for job in chain([first], startable):
            machines = free | occupied if is_awaited(job, awaited) else free  # A check may last for hours.
            if not machines or (worker := self._retries.choose(job.id, machines, self._now)) is None:
                passed.append(job)
                if not machines:
                    break
                continue
            del (free if worker in free else occupied)[worker]
            self._number += 1
            final = self._retries.final(job.id, (one.stamp.worker for one in usable), self._now)
            self.seats[worker].jobs[job.id] = JobOrder(job, self._number, final)
        for job in passed:
            self.backlog.give_back(job)

    def _place_searches(self, usable: list[Seat]) -> None:
        """A worker with a job or a shard searches too, if that is needed to keep half of them searching."""
        usable.sort(key=attrgetter("since"))
        unoccupied = [seat for seat in usable if not (seat.jobs or seat.lent_to)]
        usable = unoccupied + [seat for seat in usable if seat.jobs or seat.lent_to]
        size = max(len(unoccupied), math.ceil(len(usable) / 2))
        self._speed = max(sum(seat.speed for seat in usable) / max(len(usable), 1), LEAST_SPEED)
        searches = self.searches.open
        claims = [search.claim() for search in searches.values() if search.truce_until <= self._now]
        wanted, self._charged = divide(claims, size, self._recent, self.searches.arrivals(self._now))
        for search in searches.values():
            search.workers = wanted[search.id]
        free = []
        for index, seat in enumerate(usable):
            if index < size and seat.search is not None and wanted[seat.search] > 0:
                wanted[seat.search] -= 1
            else:
                seat.search = None
                if index < size:
                    free.append(seat)
        if not wanted.total():
            return
        for seat in free:
            if seat.holding and (resumed := next((held for held in seat.holding if wanted[held] > 0), None)):
                self._assign(seat, searches[resumed], wanted)
        free = sorted((seat for seat in free if seat.search is None), key=lambda seat: len(seat.holding))
        for seat, search_id in zip(free, list(wanted.elements()), strict=False):
            self._assign(seat, searches[search_id], wanted)

    def _assign(self, seat: Seat, search: Search, wanted: Counter[int]) -> None:
        seat.rank = search.workers - wanted[search.id]
        wanted[search.id] -= 1
        seat.search, seat.since, seat.cursor = search.id, self._now, Cursor()
        seat.stream = (self.epoch << _SERIAL_BITS) + search.streams
        search.streams += 1

    def _reorder(self, seat: Seat) -> bool:
        if seat.search is None and not (seat.jobs or seat.holding) and seat.number and seat.idle:
            return False
        searches, order = self.searches.open, None
        if seat.search is not None:
            search = searches[seat.search]
            known = self.searches.known[search.scope]
            order = SearchOrder(search.id, search.shape, seat.stream, known, seat.rank)
        keep = tuple(sorted({held for held in seat.holding if held in searches} - {seat.search}))
        orders = Orders(order, tuple(seat.jobs.values()), keep)
        seat.idle = not (order or seat.jobs or keep)
        if orders == seat.orders and seat.number:
            return False
        urgent = not seat.number or replace(orders, keep=seat.orders.keep) != seat.orders
        self._number += 1
        seat.orders, seat.number = orders, self._number
        return urgent
