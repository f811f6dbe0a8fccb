"""The active coordinator's mind: catalog changes, heartbeats and the time go in, and orders come out.

Theory of operation

The unit of search is the cell: one group size under one set of fault models. However many requests a cell
has, whatever their budgets, it has one search. Workers report what they find and prove nothing unasked.

Each `plan` starts from what is true now, and not from what was ordered before:

1. Every cell is reviewed (cell.py), which says what each request still needs: more search, a proof, a
   protocol carried from another size (family.py), or a live run.
2. Jobs that nobody needs any more are taken away. That is all it takes to stop the run of a beaten winner.
3. The proofs and runs that requests wait for go to workers first, engineer by engineer (backlog.py). Checks
   and audits follow, and what nobody waits for comes last, once there has been a moment of calm.
4. The other workers are divided among the cells that need search (shares.py). If none does, and no live run
   is queued, they improve the open cells of the atlas.

`news` then names the requests that need nothing more. The catalog tests that again as it closes them.

It does no I/O and reads no clock. All that it holds can be rebuilt from the ledger and the next heartbeats,
so losing it costs time and nothing else. A deposed one does no harm, since the ledger refuses its epoch.
"""

import math
from collections import Counter
from itertools import islice
from operator import attrgetter

from msgspec.structs import replace

from rbfoundry.api import WorkerStatus
from rbfoundry.catalog.commands import Changes, Report
from rbfoundry.catalog.records import AnyJob, CellJob, CheckJob, ProveJob, Stamp, is_background
from rbfoundry.coordinator.backlog import Backlog
from rbfoundry.coordinator.retries import Retries
from rbfoundry.coordinator.searches import SUSPECT_LOSSES, Searches
from rbfoundry.coordinator.seat import Seat
from rbfoundry.coordinator.shares import divide
from rbfoundry.net import timing
from rbfoundry.net.messages import JobOrder, JobReport, Orders, Overview, Poll, SearchOrder

MEMORY_SECONDS = 4.0
"""How far back an engineer's recent share of the workers looks."""
MOST_JOBS = 4
"""On one worker."""
SLOW_JOB_SECONDS = 2.0
"""An awaited job has its worker to itself for this long. The next may then go beside it."""
MOST_SHOWN = 1000
_SERIAL_BITS = 32


class Scheduler:
    def __init__(self, epoch: int, now: float) -> None:
        self.epoch = epoch
        self.seats: dict[str, Seat] = {}
        self.searches = Searches()
        self.backlog = Backlog()
        self.informed = False
        """Whether it has heard of all open work. It plans nothing before."""
        self._retries = Retries()
        self._withdrawn: frozenset[str] = frozenset()
        self._fenced: dict[str, int] = {}
        self._expired: list[Stamp] = []
        self._recent: dict[str, float] = {}
        self._charged: Counter[str] = Counter()
        self._number = epoch << _SERIAL_BITS
        self._now = self._began = self._pulsed = self._staffed_at = self._pressed_at = now
        self._unspent = 0.0
        self._unsaved_since = math.inf
        self._inherited: set[str] = set()

    # What goes in

    def update(self, changes: Changes, now: float) -> None:
        self._advance(now)
        self._withdrawn = frozenset(changes.withdrawn)
        self.searches.update(changes)
        self.backlog.update(changes, now)
        for stamp in changes.leases:
            self.seats.setdefault(stamp.worker, Seat(stamp, now))
        if not self.informed:
            self._began, self._inherited = now, set(self.backlog.jobs)
        self.informed = changes.cursor.listing is None

    def heard(self, poll: Poll, now: float) -> tuple[Seat | None, bool]:
        """Returns the worker's seat, or None if it is fenced out, and whether it is worth planning again."""
        self._advance(now)
        stamp, seat = poll.stamp, self.seats.get(poll.stamp.worker)
        if stamp.epoch <= self._fenced.get(stamp.worker, 0) or (seat and stamp.epoch < seat.stamp.epoch):
            return None, False
        if seat is None or seat.stamp != stamp:
            self.lose(stamp.worker)
            seat = self.seats[stamp.worker] = Seat(stamp, now)
        if seat.poll is None:
            seat.number = 0
        was_ready = seat.is_ready(now)
        seat.poll, seat.heard, seat.answered = poll, now, math.inf
        news = was_ready != seat.is_ready(now)
        for scope, work in poll.work.items():
            seat.checked += work.effort.checked
            news |= self.searches.heard(stamp.worker, scope, work)
            if scope == seat.search and now - seat.since >= timing.STALL and scope in self.searches.active:
                self.searches.active[scope].losses = 0
        for job_id, report in poll.jobs.items():
            news |= self._hear_of_job(seat, job_id, report)
        return seat, news

    def _hear_of_job(self, seat: Seat, job_id: str, report: JobReport) -> bool:
        """Returns whether this has freed the seat of it. A stored job ends only when the ledger says so."""
        if job_id not in seat.jobs or seat.jobs[job_id].handed != report.handed:
            return False
        job = seat.jobs[job_id].job
        if report.setback:
            self._retries.note(job_id, seat.stamp.worker, seat.machine, report.setback, self._now)
            self._take_job(seat, job_id)
        elif report.done and isinstance(job, CellJob):
            self.searches.finished(job, report)
            del seat.jobs[job_id]
        elif report.done and self.backlog.get(job_id) is None:
            del seat.jobs[job_id]
        return job_id not in seat.jobs

    def lose(self, worker: str) -> None:
        """The worker cannot be reached. Its lease runs on for now, but its work goes to others."""
        if seat := self.seats.get(worker):
            if cell := self.searches.active.get(seat.search or ""):
                cell.losses += 1
            seat.poll, seat.lent_to = None, None
            self._take_work(seat)

    def lend(self, borrower: str, most: int, now: float) -> list[str]:
        """Reserve hosts for a sharded check, and return their addresses. Those that it has, it keeps."""
        own = [seat for seat in self.seats.values() if seat.lent_to == borrower]
        usable = self._usable()
        free = [seat for seat in usable if seat.lent_to is None]
        free.sort(
            key=lambda seat: (
                not (seat.poll and seat.poll.has_shard),
                seat.stamp.worker != borrower,
                bool(seat.jobs),
                seat.stamp.worker,
            )
        )
        if any(cell.needs.searching for cell in self.searches.active.values()):
            free = free[: max(0 if own else 1, len(free) - len(usable) // 2)]
        hosts = [*own, *free][:most]
        for seat in own:
            seat.lent_to = None
        for seat in hosts:
            seat.lent_to, seat.lent_at = borrower, now
        return [seat.address for seat in hosts]

    def saved(self, news: Report) -> None:
        self._unsaved_since = math.inf
        self._expired = [stamp for stamp in self._expired if stamp not in news.expired]

    # What comes out

    def plan(self, now: float) -> list[Seat]:
        """Decide who does what. Returns the seats whose new orders should not wait for a poll to end."""
        self._settle(now)
        if not self.informed:
            return []
        self._drop_the_absent()
        usable = self._usable()
        self._staffed_at = now if usable else self._staffed_at
        self.searches.review(len(usable))
        claims = self.searches.claims()
        self.backlog.derive(self.searches.jobs())
        if self.backlog.owners or any(claim.used < timing.STRETCH_CPU for claim in claims):
            self._pressed_at = now
        calm = now >= self._pressed_at + timing.CALM
        self._place_jobs(usable, bool(claims), calm)
        ready = sorted((seat for seat in usable if seat.is_ready(now)), key=attrgetter("since"))
        size = sum(not (seat.jobs or seat.lent_to) for seat in ready)
        if claims:  # A worker with a job or a shard searches too, if that is needed to keep half searching.
            size = max(size, (len(ready) + (not self.backlog.owners)) // 2)
        improving = self.searches.improve(now) if calm and not self.backlog.has_runs else []
        wanted, self._charged = divide(claims or improving, size, self._recent)
        self._place_searches(ready, size, wanted)
        orders: dict[str, SearchOrder] = {}
        return [seat for seat in self.seats.values() if seat.poll and self._reorder(seat, orders)]

    @property
    def is_pressed(self) -> bool:
        """Whether things change so fast that plans should be frequent."""
        return self._now < self._pressed_at + timing.CALM and self._now <= self._staffed_at + timing.CALM

    def has_news(self, now: float) -> bool:
        due = self.searches.effort_is_due or now >= self._pulsed + timing.PULSE
        return due or bool(self._expired) or self.searches.has_ready(now)

    def news(self, now: float) -> Report:
        """What the ledger should hear now. Call `saved` with it once it has."""
        self._pulsed = self._unsaved_since = now
        cells, decided = self.searches.news(now, unstaffed=now > self._staffed_at + timing.UNSTAFFED)
        return Report(self.epoch, tuple(self._expired), cells, tuple(decided))

    def overview(self, now: float) -> Overview:
        present, cells = [seat for seat in self.seats.values() if seat.poll], self.searches.active.values()
        barred = len(present) - len(self._usable())
        warnings = [f"{barred} workers run a withdrawn build and get no work: upgrade them"] if barred else []
        if not present:
            warnings.append("no worker is connected, so requests queue: start one with `rbfoundry worker`")
        warnings += [
            f"{cell.losses} workers in a row died searching {cell.scope}, so it gets only one"
            for cell in cells
            if cell.losses >= SUSPECT_LOSSES and cell.workers
        ]
        closing = (waiter.record.id for cell in cells for waiter in cell.needs.closing)
        return Overview(
            searching={cell.scope: cell.workers for cell in cells if cell.workers},
            confirming=frozenset(islice(closing, MOST_SHOWN)),
            running={
                job_id: seat.progress if isinstance(order.job, CheckJob | ProveJob) else {}
                for seat in present
                for job_id, order in seat.jobs.items()
            },
            workers=tuple(
                WorkerStatus(s.stamp.worker, _doing(s), s.stamp.epoch, now - s.heard, s.checked, s.address)
                for s in present
            ),
            searches=sum(bool(cell.needs.searching) for cell in cells),
            jobs=len(self.backlog.jobs.keys() | self.backlog.owners.keys()),
            barred=0 < barred == len(present),
            warnings=tuple(warnings),
        )

    # Time and absence

    def _advance(self, now: float) -> None:
        elapsed, self._now = now - self._now, now
        if elapsed > timing.STALL:
            for seat in self.seats.values():
                seat.heard += elapsed
                seat.answered += elapsed
        else:
            self._unspent += elapsed

    def _settle(self, now: float) -> None:
        """Charge the time since the last plan to the cells and their engineers."""
        self._advance(now)
        seconds, self._unspent = self._unspent, 0.0
        # Without workers nothing is found, and without the ledger nothing saved, so the clock stands still.
        if now - self._unsaved_since < timing.STALL and any(s.is_ready(now) for s in self._usable()):
            self.searches.spend(seconds)
        kept = math.exp(-seconds / MEMORY_SECONDS)
        recent = {name: share * kept for name, share in self._recent.items() if share * kept > 1e-3}
        for name, workers in self._charged.items():
            recent[name] = recent.get(name, 0.0) + workers * (1 - kept)
        self._recent = recent

    def _drop_the_absent(self) -> None:
        for seat in list(self.seats.values()):
            if seat.poll and self._now - seat.heard > timing.SILENT:
                self.lose(seat.stamp.worker)
            if self._now - seat.lent_at > timing.LOAN:
                seat.lent_to = None
            if self._now - seat.heard > timing.LEASE:
                self._fenced[seat.stamp.worker] = seat.stamp.epoch
                self._expired.append(self.seats.pop(seat.stamp.worker).stamp)
            elif seat.poll and not self._withdrawn.isdisjoint(seat.poll.builds):
                self._take_work(seat)

    def _usable(self) -> list[Seat]:
        return [s for s in self.seats.values() if s.poll and self._withdrawn.isdisjoint(s.poll.builds)]

    # Jobs

    def _take_work(self, seat: Seat) -> None:
        seat.search = None
        for job_id in list(seat.jobs):
            self._take_job(seat, job_id)

    def _take_job(self, seat: Seat, job_id: str) -> None:
        self.backlog.give_back(job := seat.jobs.pop(job_id).job)
        for host in self.seats.values() if isinstance(job, CheckJob) else ():
            if host.lent_to == seat.stamp.worker:
                host.lent_to = None  # The next director finds its shards there.

    def _adopt(self, seat: Seat, copies: Counter[str]) -> None:
        """A worker that arrives after a takeover or a lost connection keeps the jobs that nobody else has."""
        for job_id, report in seat.poll.jobs.items() if seat.poll else ():
            if (job := self.backlog.get(job_id)) and not (copies[job_id] or report.done):
                copies[job_id], seat.jobs[job_id] = 1, JobOrder(job, report.handed, awaited=report.awaited)

    def _running_jobs(self, usable: list[Seat], searching: bool) -> dict[str, AnyJob]:
        """Take away the jobs that should stop, and return those that can be counted on."""
        running: dict[str, AnyJob] = {}
        copies = Counter(job_id for seat in usable for job_id in seat.jobs)
        for seat in usable:
            if not seat.number:
                self._adopt(seat, copies)
            for job_id, order in list(seat.jobs.items()):
                awaited = job_id in self.backlog.owners
                if not self.backlog.is_open(order.job):  # It is done or unwanted, or its next try is queued.
                    self._retries.note(job_id, seat.stamp.worker, seat.machine, None, self._now)
                    self._take_job(seat, job_id)
                elif (awaited and not order.awaited) or (
                    is_background(order.job) and (searching or self.backlog.jobs or seat.lent_to)
                ):  # It runs at the lowest priority.
                    self._take_job(seat, job_id)
                elif not awaited or seat.is_ready(self._now, timing.OVERDUE_POLL) or copies[job_id] > 1:
                    running[job_id] = order.job
        if self._now < self._began + timing.SILENT and not all(seat.poll for seat in self.seats.values()):
            # A worker that has not found this coordinator yet may be hours into one of them.
            inherited = (self.backlog.jobs.get(job_id) for job_id in self._inherited)
            running |= {job.id: job for job in inherited if isinstance(job, CheckJob)}
        return running

    def _place_jobs(self, usable: list[Seat], searching: bool, calm: bool) -> None:
        running, now = self._running_jobs(usable, searching), self._now
        self._retries.keep(self.backlog.may_return)
        ready = [seat for seat in usable if seat.is_ready(now) and len(seat.jobs) < MOST_JOBS]
        ready.sort(
            key=lambda seat: (len(seat.jobs), seat.lent_to is not None, seat.search is not None, -seat.since)
        )

        def is_free(seat: Seat) -> bool:
            """A check may last for hours, so an awaited job goes beside it."""
            return now >= seat.job_at + SLOW_JOB_SECONDS or not any(o.awaited for o in seat.jobs.values())

        free = {seat.stamp.worker: seat.machine for seat in ready if is_free(seat)}
        for job in self.backlog.awaited(running, len(usable)) if free else ():
            if free and (seat := self._hand_out(job, free, usable, awaited=True)):
                seat.job_at, running[job.id] = now, job
        free = {worker: machine for worker, machine in free.items() if not self.seats[worker].jobs}
        passed = []
        for job in self.backlog.others(running, len(usable), searching, calm, now) if free else ():
            if not self._hand_out(job, free, usable, awaited=False):
                passed.append(job)
            if not free:
                break
        for job in passed:
            self.backlog.give_back(job)

    def _hand_out(self, job: AnyJob, free: dict[str, str], usable: list[Seat], awaited: bool) -> Seat | None:
        if (worker := self._retries.choose(job.id, free, self._now)) is None:
            return None
        del free[worker]
        self._number += 1
        final = self._retries.final(job.id, (seat.stamp.worker for seat in usable), self._now)
        self.seats[worker].jobs[job.id] = JobOrder(job, self._number, final, awaited)
        return self.seats[worker]

    # Searches

    def _place_searches(self, ready: list[Seat], size: int, wanted: Counter[str]) -> None:
        """Of the seats, eldest first, `size` search. Each stays where it is, or returns to a cell it holds.

        A search that moves starts again from its best protocol, so a cell's eldest goes on even beside a job.
        """
        cells, eldest = self.searches.active, {seat.search: seat for seat in reversed(ready)}

        def rank(seat: Seat) -> tuple[bool, bool, bool]:
            stays = seat.search is not None and wanted[seat.search] > 0
            return not (stays and eldest[seat.search] is seat), bool(seat.jobs or seat.lent_to), not stays

        ready = sorted(ready, key=rank)
        for cell in cells.values():
            cell.workers = wanted[cell.scope]
            cell.running |= cell.workers > 0
        for index, seat in enumerate(ready):
            if index < size and seat.search is not None and wanted[seat.search] > 0:
                wanted[seat.search] -= 1
            else:
                seat.search = None

        def assign(seat: Seat, scope: str) -> None:
            wanted[scope] -= 1
            seat.search, seat.since = scope, self._now
            seat.stream = (self.epoch << _SERIAL_BITS) + cells[scope].streams
            cells[scope].streams += 1

        free = [seat for seat in ready[:size] if seat.search is None] if wanted.total() else []
        for seat in free:
            if held := next((s for s in (seat.poll.holding if seat.poll else ()) if wanted[s] > 0), None):
                assign(seat, held)
        for seat, scope in zip([s for s in free if s.search is None], list(wanted.elements()), strict=False):
            assign(seat, scope)

    def _reorder(self, seat: Seat, shared: dict[str, SearchOrder]) -> bool:
        order = None
        if seat.search not in self.searches.active:
            seat.search = None
        if seat.search is not None:
            if seat.search not in shared:
                shared[seat.search] = self.searches.order(seat.search, self._now)
            order = replace(shared[seat.search], stream=seat.stream)
        orders = Orders(order, tuple(seat.jobs.values()))
        if orders == seat.orders and seat.number:
            return False
        self._number += 1
        seat.orders, seat.number = orders, self._number
        return True


def _doing(seat: Seat) -> str:
    tasks = [f"search {seat.search[:-3]} at n={int(seat.search[-2:])}"] if seat.search else []
    tasks += [type(order.job).__name__.removesuffix("Job").lower() for order in seat.jobs.values()]
    tasks += ["shard"] if seat.lent_to else []
    return ", ".join(tasks) or "idle"
