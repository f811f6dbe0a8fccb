"""Which worker holds which job. Pure: it is told the time.

A job is counted on only while a copy of it advances. Otherwise another worker gets it as well. The first copy
stays, since it may hold hours of work that only wait for the ledger, and the later ones give way to the next.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import count
from operator import attrgetter

from rbfoundry.catalog.records import AnyJob, CheckJob, ProblemJob, is_background
from rbfoundry.coordinator.backlog import Backlog, Turn
from rbfoundry.coordinator.retries import Retries
from rbfoundry.coordinator.seat import Seat
from rbfoundry.net import timing
from rbfoundry.net.messages import JobOrder, JobReport

MOST_JOBS = 4
"""On one worker. One that a request waits for may exceed that twofold if it is its engineer's only one."""
OTHER_PLACES = MOST_JOBS - 1
"""On one worker, for checks, audits and the like, however many jobs requests wait for there."""
SLOW_JOB_SECONDS = 2.0
"""An awaited job has its worker to itself for this long. The next may then go beside it."""
APART_SECONDS = 30.0
"""Jobs that may be killing workers are kept apart, until one has computed for this long."""


class Placing:
    def __init__(self, seats: dict[str, Seat], backlog: Backlog, first_number: int) -> None:
        self.retries = Retries()
        self._seats, self._backlog, self._numbers = seats, backlog, count(first_number)
        self._stranded: dict[str, str] = {}
        self._put_off_at = -math.inf

    def hand_back(self, seat: Seat, job_id: str, report: JobReport, now: float) -> None:
        self.retries.note(job_id, seat.stamp.worker, seat.machine, now, report.setback, report.why)
        self.take(seat, job_id)

    def take(self, seat: Seat, job_id: str) -> None:
        self._backlog.give_back(seat.jobs.pop(job_id).job)

    def host_died(self, job_id: str, seat: Seat, machine: str, usable: list[Seat], now: float) -> None:
        """A job that is found to kill its hosts is taken from its director, to be given up."""
        self.retries.host_died(job_id, seat.stamp.worker, machine, seat.born, now)
        if (job := self._backlog.get(job_id)) and self._fault(job, usable):
            for director in usable:
                if job_id in director.jobs and not director.jobs[job_id].give_up:
                    self.take(director, job_id)

    def delays(self, now: float) -> dict[str, str]:
        """Why each job is held up that is. One whose present try has lasted is not."""
        lasting = {
            job_id
            for seat in self._seats.values()
            for job_id in seat.jobs
            if seat.report(job_id).computed >= APART_SECONDS
        }
        return {job: why for job, why in self.retries.troubles(now) if job not in lasting} | self._stranded

    def puts_search_off(self, now: float) -> bool:
        """Whether a job that a request waits for is on its first try, and may still end in a moment.

        A stream of such jobs puts it off for only half of the time.
        """
        is_brief = any(
            job_id in self._backlog.owners and not self.retries.has_failed(job_id)
            for seat in self._seats.values()
            if now < seat.job_at + SLOW_JOB_SECONDS
            for job_id in seat.jobs
        )
        if is_brief and now >= self._put_off_at + 2 * SLOW_JOB_SECONDS:
            self._put_off_at = now
        return is_brief and now < self._put_off_at + SLOW_JOB_SECONDS

    def running(self, usable: list[Seat], searching: bool, saving: bool, now: float) -> dict[str, AnyJob]:
        """Take away the jobs that should stop, and return those that can be counted on.

        Unless the ledger is `saving`, no other worker would do better.
        """
        held = {job_id for seat in usable for job_id in seat.jobs}
        copies: defaultdict[str, list[Seat]] = defaultdict(list)
        for seat in usable:
            if not seat.number:
                self._adopt(seat, held)
            for job_id in list(self._unwanted(seat, searching, now)):
                self.take(seat, job_id)
            for job_id in seat.jobs:
                copies[job_id].append(seat)
        running: dict[str, AnyJob] = {}
        self._stranded = {}
        for job_id, seats in copies.items():
            seats.sort(key=lambda seat: seat.jobs[job_id].handed)
            first, job = seats[0], seats[0].jobs[job_id].job
            advancing = [seat for seat in seats if not saving or self._advances(seat, job_id, now)]
            if advancing:
                running[job_id] = job
            else:
                self._backlog.give_back(job)
                if first.report(job_id).still >= timing.SILENT:
                    why = first.trouble or "it stands still"
                    self._stranded[job_id] = f"{first.stamp.worker} holds it, and {why}"
            for seat in seats[1:] if saving else ():
                if [seat] != advancing[:1]:
                    self.retries.note(job_id, seat.stamp.worker, seat.machine, now)
                    self.take(seat, job_id)
        return running

    def _adopt(self, seat: Seat, held: set[str]) -> None:
        """A worker that arrives after a takeover or a lost connection keeps the jobs that nobody else has."""
        for job_id, report in seat.poll.jobs.items() if seat.poll else ():
            if (job := self._backlog.get(job_id)) and not (job_id in held or report.done):
                seat.jobs[job_id] = JobOrder(job, report.handed, awaited=report.awaited)
                held.add(job_id)

    def _unwanted(self, seat: Seat, searching: bool, now: float) -> Iterator[str]:
        backlog, is_full = self._backlog, len(seat.jobs) >= MOST_JOBS
        for job_id, order in seat.jobs.items():
            awaited, is_stuck = job_id in backlog.owners, seat.report(job_id).still >= timing.STUCK
            if not backlog.is_open(order.job) or (is_stuck and not seat.trouble):
                self.retries.note(job_id, seat.stamp.worker, seat.machine, now)
                yield job_id
            elif (
                (awaited and not order.awaited)  # It runs at the lowest priority.
                or (is_background(order.job) and (searching or backlog.jobs or seat.lent_to))
                or (is_full and not awaited and isinstance(order.job, ProblemJob))
            ):
                yield job_id

    def _advances(self, seat: Seat, job_id: str, now: float) -> bool:
        is_late = job_id in self._backlog.owners and not seat.is_ready(now, timing.OVERDUE_POLL)
        return not is_late and seat.report(job_id).still < timing.SILENT

    def place(
        self, usable: list[Seat], running: dict[str, AnyJob], searching: bool, calm: bool, now: float
    ) -> None:
        self.retries.keep(self._backlog.may_return)
        ready = [seat for seat in usable if seat.is_ready(now)]
        ready.sort(
            key=lambda seat: (len(seat.jobs), seat.lent_to is not None, seat.search is not None, -seat.since)
        )

        self._place_awaited(ready, usable, running, now)
        self._place_others(ready, usable, running, searching, calm, now)

    def _place_awaited(
        self, ready: list[Seat], usable: list[Seat], running: dict[str, AnyJob], now: float
    ) -> None:
        def is_free(seat: Seat) -> bool:
            """A check may last for hours, so an awaited job goes beside it."""
            return now >= seat.job_at + SLOW_JOB_SECONDS or not any(o.awaited for o in seat.jobs.values())

        free = [(seat, len(seat.computing)) for seat in ready if is_free(seat)]
        roomy = _machines(seat for seat, jobs in free if jobs < MOST_JOBS)
        crammed = _machines(seat for seat, jobs in free if jobs < 2 * MOST_JOBS)
        for turn in self._backlog.awaited(running, len(usable)) if crammed else ():
            if seat := self._hand_out(turn, crammed if turn.first else roomy, usable, now):
                seat.job_at, running[turn.job.id] = now, turn.job
                roomy.pop(seat.stamp.worker, None)
                del crammed[seat.stamp.worker]

    def _place_others(
        self,
        ready: list[Seat],
        usable: list[Seat],
        running: dict[str, AnyJob],
        searching: bool,
        calm: bool,
        now: float,
    ) -> None:
        """The first job of a lane goes beside whatever a worker holds. Only the others need an idle one."""
        owners = self._backlog.owners.keys()

        def has_place(seat: Seat) -> bool:
            """What requests wait for has places of its own, and a problem's spare jobs give way."""
            taken = sum(not (job.id in owners or isinstance(job, ProblemJob)) for job in seat.computing)
            return taken < OTHER_PLACES

        busy = sorted((seat for seat in ready if seat.jobs and has_place(seat)), key=attrgetter("directs"))
        idle = _machines(seat for seat in ready if not seat.jobs)
        shared = _machines(seat for seat in busy if seat.jobs.keys() - owners)
        anywhere = idle | shared | _machines(busy)

        def may_start(job: AnyJob) -> bool:
            return self.retries.choose(job.id, anywhere, now, bool(self._fault(job, usable))) is not None

        passed = []
        turns = self._backlog.others(running, len(usable), searching, calm, now, may_start)
        for turn in turns if anywhere else ():
            may_spread = turn.has_room or self.retries.has_failed(turn.job.id)
            places = (anywhere if may_spread else shared) if turn.first else idle
            if seat := self._hand_out(turn, places, usable, now):
                for left in idle, shared, anywhere:
                    left.pop(seat.stamp.worker, None)
            else:
                passed.append(turn.job)
            if not (idle or turn.first):
                break
        for job in passed:
            self._backlog.give_back(job)

    def _fault(self, job: AnyJob, usable: list[Seat]) -> str:
        """Live runs, audits and whatever is redone have no result that could say so, and stay queued."""
        may_end = not job.redone if isinstance(job, CheckJob) else isinstance(job, ProblemJob)
        if not (may_end and self.retries.has_failed(job.id)):
            return ""
        return self.retries.fault(job.id, {s.stamp.worker: s.machine for s in usable if not s.trouble})

    def _hand_out(self, turn: Turn, free: dict[str, str], usable: list[Seat], now: float) -> Seat | None:
        job, retries = turn.job, self.retries
        fault, is_suspect = self._fault(job, usable), retries.is_suspect(job.id)

        def suits(seat: Seat) -> bool:
            young = (other for other in seat.jobs if seat.report(other).computed < APART_SECONDS)
            if is_background(job) and seat.lent_to:  # The next plan would take it away again.
                return False
            return job.id not in seat.jobs and not (is_suspect and any(map(retries.is_suspect, young)))

        worker = retries.choose(job.id, free, now, bool(fault))
        if worker is not None and not suits(self._seats[worker]):
            suitable = {name: machine for name, machine in free.items() if suits(self._seats[name])}
            worker = retries.choose(job.id, suitable, now, bool(fault))
        if worker is None:
            return None
        self._backlog.started(job)
        self._seats[worker].jobs[job.id] = JobOrder(job, next(self._numbers), fault, turn.urgent)
        return self._seats[worker]


def _machines(seats: Iterable[Seat]) -> dict[str, str]:
    return {seat.stamp.worker: seat.machine for seat in seats}
