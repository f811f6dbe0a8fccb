"""The active coordinator's mind: catalog changes, heartbeats and the time go in, and orders come out.

Theory of operation

However many requests a problem has, whatever their budgets, it has one search. Workers report what they find
and prove nothing unasked.

Each `plan` starts from what is true now, and not from what was ordered before:

1. Every problem is reviewed (search.py, or plan_search.py on a network), which says what each request
   still needs: more search, a proof, a protocol carried from another size (family.py), or a live run.
2. Jobs that nobody needs any more are taken away. That is all it takes to stop the run of a beaten winner.
3. The proofs and runs that requests wait for go to workers first, engineer by engineer (backlog.py). Checks
   and audits follow, and what nobody waits for comes last, once there has been a moment of calm. A job that
   does not advance goes to another worker (placing.py).
4. The other workers are divided among the problems that need search (shares.py). If none does, and no live
   run is queued, they improve the open problems of the atlas.

`news` then names the requests that need nothing more. The catalog tests that again as it closes them.

It does no I/O and reads no clock. All that it holds can be rebuilt from the ledger and the next heartbeats,
so losing it costs time and nothing else. The ledger refuses a deposed one's epoch, and so do the workers.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import filterfalse, islice
from operator import attrgetter

from msgspec.structs import replace

from rbfoundry.api import WorkerStatus
from rbfoundry.catalog.commands import Changes, Report
from rbfoundry.catalog.records import (
    AnyJob,
    AuditJob,
    CheckJob,
    NetworkJob,
    ProblemJob,
    ProveJob,
    Staff,
    Stamp,
    ThresholdJob,
    is_background,
)
from rbfoundry.coordinator.backlog import Backlog
from rbfoundry.coordinator.loans import Loans
from rbfoundry.coordinator.placing import Placing
from rbfoundry.coordinator.searches import Searches
from rbfoundry.coordinator.seat import Seat
from rbfoundry.coordinator.shares import divide
from rbfoundry.coordinator.staffing import SUSPECT_LOSSES, Staffed
from rbfoundry.coordinator.tasks import Tasks
from rbfoundry.core.problem import ProblemId, is_on_network
from rbfoundry.net import timing
from rbfoundry.net.messages import BorrowHosts, JobReport, Lead, Orders, Overview, Poll, SearchOrder

MEMORY_SECONDS = 4.0
"""How far back an engineer's recent share of the workers looks."""
MOST_SHOWN, MOST_WARNINGS = 1000, 5
LARGE_SHARD_BYTES = 64 << 20
"""A smaller one cannot be what ran its worker out of memory."""
_SERIAL_BITS = 32
_NO_WORKER = "no worker can take it: see `rbfoundry status`"
_BARRED = (
    "1 worker runs a withdrawn build and gets no work: upgrade it",
    "{} workers run a withdrawn build and get no work: upgrade them",
)


class Scheduler:
    def __init__(self, epoch: int, now: float) -> None:
        self.epoch = epoch
        self.seats: dict[str, Seat] = {}
        self.searches = Searches()
        self.backlog = Backlog()
        self.informed = False
        """Whether it has heard of all open work. It plans nothing before."""
        self._placing = Placing(self.seats, self.backlog, epoch << _SERIAL_BITS)
        self._loans = Loans(self.seats, lambda job_id: self.backlog.get(job_id) is not None)
        self._ledger: str | None = None
        self._strays: dict[str, Seat] = {}
        """Workers that use another ledger."""
        self._outdated: dict[str, Seat] = {}
        """Workers of an earlier release."""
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
        self._planned = True

    @property
    def lead(self) -> Lead:
        return Lead(self._ledger or "", self.epoch)

    def is_named_in(self, changes: Changes) -> bool:
        return changes.leader.epoch == self.epoch and self._ledger in (None, changes.ledger)

    # What goes in

    def update(self, changes: Changes, now: float) -> None:
        self._advance(now)
        if self._ledger is None:
            self._loans.review(False, changes.staff.hosts, now)
        self._ledger, self._withdrawn = changes.ledger, frozenset(changes.withdrawn)
        self.searches.update(changes)
        self.backlog.update(changes, now)
        for job_id in (job_id for job_id, job in changes.jobs.items() if job is None):
            self._loans.end(job_id)
        for stamp in changes.leases:
            self.seats.setdefault(stamp.worker, Seat(stamp, now))
        for stamp in changes.expired:
            self._fence(stamp)
        if not self.informed:
            self._began, self._inherited = now, set(self.backlog.jobs)
        self.informed = changes.cursor.listing is None

    def heard(self, poll: Poll, now: float) -> tuple[Seat | None, bool]:
        """Returns the worker's seat, or None if it is fenced out, and whether it is worth planning again."""
        self._advance(now)
        stamp, seat = poll.stamp, self.seats.get(poll.stamp.worker)
        if self._ledger not in (None, poll.lead.ledger):  # What it saved would never arrive here.
            self._strays[stamp.worker] = Seat(stamp, now, poll)
            return None, False
        if stamp.epoch <= self._fenced.get(stamp.worker, 0) or (seat and stamp.epoch < seat.stamp.epoch):
            return None, False
        if seat is None or seat.stamp != stamp:
            self._strays.pop(stamp.worker, None)
            self._outdated.pop(stamp.worker, None)
            self.lose(stamp.worker)
            born = seat.born if seat else -math.inf
            if seat and seat.stamp.life != stamp.life:
                self._note_death(seat)
                born = now
            seat = self.seats[stamp.worker] = Seat(stamp, now, born=born)
        if seat.poll is None:
            seat.number = 0
        if seat.brought is None:
            seat.brought = poll.shard[0]
        was_ready = seat.is_ready(now)
        seat.poll, seat.heard, seat.answered = poll, now, math.inf
        seat.stalled_since = min(seat.stalled_since, now) if poll.stalled else math.inf
        news = was_ready != seat.is_ready(now)
        for problem_id, work in poll.work.items():
            seat.checked += work.effort.checked
            news |= self.searches.heard(stamp.worker, problem_id, work)
            has_lasted = problem_id == seat.search and now - seat.since >= timing.STALL
            if has_lasted and (search := self.searches.get(problem_id)):
                search.losses = 0
        for job_id, report in poll.jobs.items():
            news |= self._hear_of_job(seat, job_id, report)
        return seat, news

    def heard_outdated(self, stamp: Stamp, now: float) -> None:
        self._outdated[stamp.worker] = Seat(stamp, now)

    def _note_death(self, seat: Seat) -> None:
        if seat.lost_with:
            self._placing.retries.died(seat.lost_with[1], seat.stamp.worker, seat.lost_with[0], self._now)
        elif seat.lost_hosting:
            self._placing.host_died(
                seat.lost_hosting[1], seat, seat.lost_hosting[0], self._usable(), self._now
            )

    def _hear_of_job(self, seat: Seat, job_id: str, report: JobReport) -> bool:
        """Returns whether this has freed the seat of it. A stored job ends only when the ledger says so."""
        if job_id not in seat.jobs or seat.jobs[job_id].handed != report.handed:
            return False
        job = seat.jobs[job_id].job
        self._placing.retries.grew(job_id, report.progress.get("states", 0))
        if report.setback:
            self._placing.hand_back(seat, job_id, report, self._now)
        elif not report.done and isinstance(job, ProveJob):
            self.searches.proving(job, report)
        elif report.done and isinstance(job, ProblemJob):
            self.searches.finished(job, report)
            del seat.jobs[job_id]
        elif report.done and self.backlog.get(job_id) is None:
            del seat.jobs[job_id]
        return job_id not in seat.jobs

    def lose(self, worker: str) -> None:
        """The worker cannot be reached. Its lease runs on for now, but its work goes to others."""
        if seat := self.seats.get(worker):
            if search := self.searches.get(seat.search):
                search.losses += 1
            if seat.poll:
                hosted, is_large = self._loans.job_on(seat), seat.poll.shard[1] >= LARGE_SHARD_BYTES
                seat.lost_with = (seat.machine, tuple(seat.jobs)) if hosted is None else None
                seat.lost_hosting = (seat.machine, hosted) if hosted and is_large else None
            seat.poll, seat.lent_to = None, None
            self._take_work(seat)

    def lend(self, ask: BorrowHosts, now: float) -> list[str]:
        """Reserve hosts for a sharded check, and return their addresses."""
        job = self.backlog.get(ask.job)
        engineer = job.engineer if isinstance(job, CheckJob) else self.backlog.owners.get(ask.job, "")
        self._review_loans(now)
        spare = isinstance(job, ProveJob) and ask.job not in self.backlog.owners
        hosts = self._loans.lend(ask, engineer, usable := self._usable(), now, spare)
        if ask.most and not hosts and isinstance(job, ProveJob) and any(seat.lent_to for seat in usable):
            self.searches.refused_hosts(job)
        return hosts

    @property
    def hosts(self) -> int:
        """The most workers that there have been lately, which a sharded check may hope for. 0 if unknown."""
        return 0 if self._ledger is None else self._loans.most_workers

    def _review_loans(self, now: float) -> None:
        searching = any(search.is_wanted for search in self.searches.everything())
        self._loans.review(searching, len(self._usable()), now)

    def saved(self, news: Report) -> None:
        self._unsaved_since = math.inf
        self._expired = [stamp for stamp in self._expired if stamp not in news.expired]

    # What comes out

    def plan(self, now: float) -> list[Seat]:
        """Decide who does what. Returns the seats whose new orders should not wait for a poll to end."""
        self._settle(now)
        if not self.informed:
            return []
        self._planned = False
        self._drop_the_absent()
        self._review_loans(now)
        usable = self._usable()
        self._staffed_at = now if usable else self._staffed_at
        self.searches.review(len(usable))
        claims = self.searches.claims()
        self.backlog.derive(self.searches.jobs())
        for job_id in filterfalse(self.searches.may_prove, self._loans.closed_jobs()):
            self._loans.end(job_id)
        if self.backlog.owners or any(claim.used < timing.STRETCH_CPU for claim in claims):
            self._pressed_at = now
        calm = now >= self._pressed_at + timing.CALM
        self._place_jobs(usable, bool(claims), calm)
        ready = sorted((seat for seat in usable if seat.is_ready(now)), key=attrgetter("since"))
        size = sum(not (seat.jobs or seat.lent_to) for seat in ready)
        if claims:  # A worker with a job or a shard searches too, if that is needed to keep half searching.
            size = max(size, (len(ready) + (not self._placing.puts_search_off(now))) // 2)
        has_runs = not all(map(self._placing.retries.has_failed, self.backlog.runs()))
        improving = self.searches.improve(now) if calm and not has_runs else []
        wanted, self._charged = divide(claims or improving, size, self._recent)
        self._place_searches(ready, size, wanted)
        orders: dict[ProblemId, SearchOrder | None] = {}
        reordered = [seat for seat in self.seats.values() if seat.poll and self._reorder(seat, orders)]
        self._planned = True
        return reordered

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
        records, decided = self.searches.news(now)
        staff = None if self._ledger is None else Staff(self.hosts, len(self._fit()))
        return Report(
            self.epoch, tuple(self._expired), records, tuple(decided), all_answers=True, staff=staff
        )

    def overview(self, now: float) -> Overview:
        present, searches = [seat for seat in self.seats.values() if seat.poll], self.searches.active.values()
        barred, delays = len(present) - len(self._usable()), self._placing.delays(now)
        warnings = [_BARRED[barred > 1].format(barred)] if barred else []
        if not present:
            warnings.append("no worker is connected, so requests queue: start one with `rbfoundry worker`")
        warnings += self._worker_warnings(now)
        warnings += [f"{_named(job)} is held up: {why}" for job, why in islice(delays.items(), MOST_WARNINGS)]
        warnings += [
            f"{search.losses} workers in a row died searching {_subject(search)}, so it gets only one"
            for search in self.searches.everything()
            if search.losses >= SUSPECT_LOSSES and search.workers
        ]
        listed = [
            *((s, _doing(s, self.searches.get(s.search))) for s in present),
            *((s, "wrong ledger") for s in self._strays.values()),
        ]
        listed += [(seat, "old release") for seat in self._outdated.values()]
        networks = self.searches.networks
        closing = [waiter.record.id for search in searches for waiter in search.needs.closing]
        closing += [name for name in networks.requests if networks.is_closing(name)]
        staff: dict[str, int] = {search.id: search.workers for search in searches if search.workers}
        for name, own in networks.requests.items():
            staff |= {f"request/{name}": count} if (count := sum(one.workers for one in own)) else {}
        tasks = Tasks(present, self.searches, self.backlog, self._loans)
        audits = (
            job.id for job in tasks.jobs.values() if isinstance(job, AuditJob) and not is_background(job)
        )
        asked = {*self.backlog.jobs, *self.backlog.owners, *audits}
        searched = [search for search in self.searches.everything() if search.is_wanted or search.workers]
        return Overview(
            searching=staff,
            confirming=frozenset(islice(closing, MOST_SHOWN)),
            running={job_id: seat.report(job_id).shown() for seat in present for job_id in seat.jobs},
            workers=tuple(
                WorkerStatus(s.stamp.worker, doing, s.stamp.epoch, now - s.heard, s.checked, s.address)
                for s, doing in listed
            ),
            searches=len(searched),
            jobs=len(asked | tasks.jobs.keys()),
            barred=0 < barred == len(present),
            warnings=tuple(warnings),
            delays=dict(islice(self._by_problem(delays).items(), MOST_SHOWN)),
            fit=self._fit(),
            background=len(tasks.jobs.keys() - asked) + sum(not search.is_wanted for search in searched),
            tasks=tasks.listed(),
            on_shards=tasks.on_shards(),
            subjects=tasks.subjects,
            proving=tasks.proving(),
        )

    def _worker_warnings(self, now: float) -> Iterator[str]:
        if self._strays:
            yield f"{_some(self._strays)} use another ledger and get no work: correct their --replicas"
        if self._outdated:
            yield f"{_some(self._outdated)} run an earlier release and get no work: upgrade them"
        troubled: defaultdict[str, list[str]] = defaultdict(list)
        for name, seat in self.seats.items():
            if seat.trouble and now >= seat.stalled_since + timing.OVERDUE_POLL:
                troubled[seat.trouble].append(name)
        for trouble, names in troubled.items():
            yield f"{_some(names)} get no work. Each says that {trouble}"

    def _by_problem(self, delays: dict[str, str]) -> dict[str, str]:
        """Adds the reasons for which the requests of problems are held up."""
        staffed = bool(self._fit())
        by_problem: dict[str, str] = {
            search.id: f"a find of {entry.messages:,} messages is being proved, which takes long"
            for search in self.searches.active.values()
            if search.needs.closing and (entry := search.long_proof())
        }
        for job_id, why in delays.items():
            if isinstance(job := self.backlog.get(job_id), ThresholdJob) and job_id in self.backlog.owners:
                by_problem[job.problem.id] = f"{_named(job_id)} is held up: {why}"
        for search in self.searches.active.values():
            for job_id in search.needs.live.keys() & delays.keys():
                by_problem[search.id] = f"{_named(job_id)} is held up: {delays[job_id]}"
            if not staffed:
                by_problem[search.id] = _NO_WORKER
        for job_id, why in delays.items():
            if isinstance(job := self.backlog.get(job_id), NetworkJob):
                held = self.searches.networks.active.get(job.problem_id)
                for name in held.waiters if held else ():
                    by_problem[f"request/{name}"] = f"{_named(job_id)} is held up: {why}"
        for name, (run, _) in (confirming := self.searches.networks.confirming).items():
            by_problem |= (
                {f"request/{name}": f"{_named(run)} is held up: {delays[run]}"} if run in delays else {}
            )
        for name in () if staffed else (*self.searches.networks.requests, *confirming):
            by_problem[f"request/{name}"] = _NO_WORKER
        return by_problem | delays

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
        """Charge the time since the last plan to the problems and their engineers."""
        self._advance(now)
        seconds, self._unspent = self._unspent, 0.0
        # Without plans or workers nothing is found, and without the ledger nothing saved.
        if self._planned and self._is_saving and any(s.is_ready(now) for s in self._usable()):
            self.searches.spend(seconds)
        kept = math.exp(-seconds / MEMORY_SECONDS)
        recent = {name: share * kept for name, share in self._recent.items() if share * kept > 1e-3}
        for name, workers in self._charged.items():
            recent[name] = recent.get(name, 0.0) + workers * (1 - kept)
        self._recent = recent

    @property
    def _is_saving(self) -> bool:
        return self._now - self._unsaved_since < timing.STALL

    def _drop_the_absent(self) -> None:
        self._strays, self._outdated = (
            {name: seat for name, seat in seats.items() if self._now < seat.heard + timing.SILENT}
            for seats in (self._strays, self._outdated)
        )
        for seat in list(self.seats.values()):
            if seat.poll and self._now - seat.heard > timing.SILENT:
                self.lose(seat.stamp.worker)
            if self._now - seat.heard > timing.LEASE:
                self._fence(seat.stamp)
                self._expired.append(seat.stamp)
            elif seat.poll and not self._withdrawn.isdisjoint(seat.poll.builds):
                self._take_work(seat)

    def _fence(self, stamp: Stamp) -> None:
        """Its next poll tells the worker that it needs a new lease, before it works in vain."""
        self._fenced[stamp.worker] = max(stamp.epoch, self._fenced.get(stamp.worker, 0))
        if (seat := self.seats.get(stamp.worker)) and seat.stamp.epoch <= stamp.epoch:
            self._take_work(seat)
            del self.seats[stamp.worker]

    def _usable(self) -> list[Seat]:
        return [s for s in self.seats.values() if s.poll and self._withdrawn.isdisjoint(s.poll.builds)]

    def _fit(self) -> frozenset[str]:
        return frozenset(seat.stamp.worker for seat in self._usable() if not seat.trouble)

    # Jobs

    def _take_work(self, seat: Seat) -> None:
        seat.search = None
        for job_id in list(seat.jobs):
            self._placing.take(seat, job_id)

    def _place_jobs(self, usable: list[Seat], searching: bool, calm: bool) -> None:
        running: dict[str, AnyJob] = self._placing.running(usable, searching, self._is_saving, self._now)
        if self._now < self._began + timing.SILENT and not all(seat.poll for seat in self.seats.values()):
            # A worker that has not found this coordinator yet may be hours into one of them.
            inherited = (self.backlog.jobs.get(job_id) for job_id in self._inherited)
            running |= {job.id: job for job in inherited if isinstance(job, CheckJob)}
        self._placing.place(usable, running, searching, calm, self._now)

    # Searches

    def _place_searches(self, ready: list[Seat], size: int, wanted: Counter[ProblemId]) -> None:
        """Of the seats, eldest first, `size` search. Each stays where it is, or returns to a search it holds.

        A search that moves starts again from its best protocol, so its eldest goes on even beside a job.
        """
        searches = {search.id: search for search in self.searches.everything()}
        eldest = {seat.search: seat for seat in reversed(ready)}

        def rank(seat: Seat) -> tuple[bool, bool, bool]:
            stays = seat.search is not None and wanted[seat.search] > 0
            return not (stays and eldest[seat.search] is seat), bool(seat.jobs or seat.lent_to), not stays

        ready = sorted(ready, key=rank)
        for search in searches.values():
            search.workers = wanted[search.id]
            search.running |= search.workers > 0
        for index, seat in enumerate(ready):
            if index < size and seat.search is not None and wanted[seat.search] > 0:
                wanted[seat.search] -= 1
            else:
                seat.search = None

        def assign(seat: Seat, problem_id: ProblemId) -> None:
            wanted[problem_id] -= 1
            seat.search, seat.since = problem_id, self._now
            seat.stream = (self.epoch << _SERIAL_BITS) + searches[problem_id].streams
            searches[problem_id].streams += 1

        free = [seat for seat in ready[:size] if seat.search is None] if wanted.total() else []
        for seat in free:
            if held := next((s for s in (seat.poll.holding if seat.poll else ()) if wanted[s] > 0), None):
                assign(seat, held)
        for seat, problem_id in zip(
            [s for s in free if s.search is None], list(wanted.elements()), strict=False
        ):
            assign(seat, problem_id)

    def _reorder(self, seat: Seat, shared: dict[ProblemId, SearchOrder | None]) -> bool:
        order = None
        if self.searches.get(seat.search) is None:
            seat.search = None
        if seat.search is not None:
            if seat.search not in shared:
                shared[seat.search] = self.searches.order(seat.search, self._now)
            if common := shared[seat.search]:
                order = replace(common, stream=seat.stream)
        orders = Orders(order, tuple(seat.jobs.values()), seat.shard * (seat.shard in self._loans.unwanted))
        if orders == seat.orders and seat.number:
            return False
        self._number += 1
        seat.orders, seat.number = orders, self._number
        return True


def _some(workers: Collection[str]) -> str:
    more = f" and {len(workers) - 3} more" if len(workers) > 3 else ""
    return f"the workers {', '.join(sorted(workers)[:3])}{more}"


def _named(job_id: str) -> str:
    kind, _, rest = job_id.partition("/")
    if not rest:
        return f"check {job_id}"
    return f"the live run of {rest[:12]}" if kind == "live" else f"the job {job_id[:80]}"


def _subject(search: Staffed) -> str:
    return search.title if is_on_network(search.id) else search.id


def _doing(seat: Seat, search: Staffed | None) -> str:
    tasks = [f"search {search.title}"] if search else []
    tasks += [type(order.job).__name__.removesuffix("Job").lower() for order in seat.jobs.values()]
    tasks += ["shard"] if seat.lent_to else []
    return ", ".join(tasks) or "idle"
