"""Which worker holds which job. Pure: it is told the time.

A job is counted on only while a copy of it advances. Otherwise another worker gets it as well. The first copy
stays, since it may hold hours of work that only wait for the ledger, and the later ones give way to the next.
"""

import heapq
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain, count, islice

from msgspec.structs import replace

from rbfoundry.catalog.records import AnyJob, ProblemJob, is_background, may_be_given_up
from rbfoundry.cluster.messages import JobOrder, JobReport
from rbfoundry.coordinator import policy, timing
from rbfoundry.coordinator.backlog import Backlog, Kind, Lane
from rbfoundry.coordinator.networks.groups import Groups
from rbfoundry.coordinator.networks.lines import Line, Urgency
from rbfoundry.coordinator.retries import Retries
from rbfoundry.coordinator.workers import SLOW_JOB_SECONDS, Load, Reserved, WorkerRecord, Workers
from rbfoundry.core.problem import ProblemId

MOST_JOBS = 4
"""On one worker. One that a request waits for may exceed that twofold if it is its engineer's only one."""
OTHER_PLACES = MOST_JOBS - 1
"""On one worker, for checks, audits and the like, however many jobs requests wait for there."""
MOST_TASKS = 2
"""On one worker. The second is there only until the first has ended, when an engineer is owed the worker."""
APART_SECONDS = 30.0
"""Jobs that may be killing workers are kept apart, until one has computed for this long."""
MOST_COMPARED = 256
"""The workers among which a job that has failed looks for a new one on a new machine."""
REST_SECONDS = 0.1
"""A job that none of the free workers may try again stands aside for this long."""
_SPARE = Kind.RUN, Kind.ATLAS, Kind.POLISH


class Placing:
    """`least_missed` gives the searching worker that should be the next to take a job, if there is one."""

    def __init__(
        self,
        workers: Workers,
        backlog: Backlog,
        first_number: int,
        least_missed: Callable[[], Iterable[WorkerRecord]] = tuple,
    ) -> None:
        self.retries = Retries()
        self.holders: dict[str, list[WorkerRecord]] = {}
        """By job, in the order in which they got it."""
        self._workers, self._backlog, self._numbers = workers, backlog, count(first_number)
        self._least_missed = least_missed
        self._stranded: dict[str, str] = {}
        self._put_off_at = -math.inf

    # Jobs that workers hold

    def hand_back(self, worker: WorkerRecord, job_id: str, report: JobReport | None = None) -> None:
        """Its try has ended without a result."""
        if self._backlog.get(job_id):
            setback, why = (report.setback, report.why) if report else (None, "")
            self.retries.note(job_id, worker.name, worker.machine, self._workers.now, setback, why)
        self.take(worker, job_id)

    def take(self, worker: WorkerRecord, job_id: str) -> None:
        del worker.jobs[job_id]
        self._workers.changed(worker)
        self.holders[job_id].remove(worker)
        for other in self.holders[job_id]:
            self._workers.stir(other)
        if not self.holders[job_id]:
            del self.holders[job_id]
            self._stranded.pop(job_id, None)
            self._backlog.count_on(job_id, False)

    def adopt(self, worker: WorkerRecord) -> None:
        """A worker that arrives after a takeover or a lost connection keeps the jobs that nobody else has."""
        for job_id, report in worker.poll.jobs.items() if worker.poll else ():
            if (
                (job := self._backlog.get(job_id))
                and job_id not in self.holders
                and (report.job or not report.done)
            ):
                self._give(worker, JobOrder(job, report.handed, awaited=report.awaited))

    def host_died(self, job_id: str, host: WorkerRecord, machine: str) -> None:
        """A job that is found to kill its hosts is taken from its director, to be given up."""
        if job := self._backlog.get(job_id):
            self.retries.host_died(job_id, host.name, machine, host.born, self._workers.now)
            for director in list(self.holders.get(job_id, ())) if self._fault(job) else ():
                if not director.jobs[job_id].give_up:
                    self.take(director, job_id)

    def review(self, job_id: str, searching: bool, saving: bool) -> None:
        """Take away the copies of a job that should stop, and queue it again unless one can be counted on.

        Unless the ledger is `saving`, no other worker would do better.
        """
        for worker in list(self.holders.get(job_id, ())):
            is_stuck = worker.report(job_id).still >= timing.STUCK and not worker.trouble
            if is_stuck or not self._backlog.is_open(worker.jobs[job_id].job):
                self.hand_back(worker, job_id)
            elif self._gives_way(worker, worker.jobs[job_id], searching):
                self.take(worker, job_id)
        if self._backlog.get(job_id) is None:
            self.retries.forget(job_id)
        if not (holders := self.holders.get(job_id)):
            return
        advancing = next((one for one in holders if not saving or self._advances(one, job_id)), None)
        self._stranded.pop(job_id, None)
        if advancing is None and holders[0].report(job_id).still >= timing.SILENT:
            self._stranded[job_id] = (
                f"{holders[0].name} holds it, and {holders[0].trouble or 'it stands still'}"
            )
        for worker in holders[1:] if saving else ():
            if worker is not advancing:
                self.hand_back(worker, job_id)
        self._backlog.count_on(job_id, advancing is not None)

    def _gives_way(self, worker: WorkerRecord, order: JobOrder, searching: bool) -> bool:
        if order.job.id in self._backlog.owners:
            return not order.awaited  # It runs at the lowest priority.
        if is_background(order.job):
            return bool(searching or self._backlog.stored or worker.lent_to)
        return len(worker.jobs) >= MOST_JOBS and isinstance(order.job, ProblemJob)

    def _advances(self, worker: WorkerRecord, job_id: str) -> bool:
        """One that is done only waits for the ledger's news of that. A batch can afford to wait long."""
        if (report := worker.report(job_id)).done or self._backlog.is_bulk(job_id):
            return report.done or report.still < timing.LEASE
        is_late = job_id in self._backlog.owners and not worker.is_ready(
            self._workers.now, timing.OVERDUE_POLL
        )
        return not is_late and report.still < timing.SILENT

    def delays(self, now: float) -> dict[str, str]:
        """Why each job is held up that is. One whose present try has lasted is not."""
        return {
            job_id: why
            for job_id, why in self.retries.troubles(now)
            if all(worker.report(job_id).computed < APART_SECONDS for worker in self.holders.get(job_id, ()))
        } | self._stranded

    def puts_search_off(self) -> bool:
        """Whether a job that a request waits for is on its first try, and may still end in a moment.

        A stream of such jobs puts it off for only half of the time.
        """
        is_brief = any(
            job_id in self._backlog.owners and not self.retries.has_failed(job_id)
            for worker in self._workers.having(lambda load: load.reserved)
            for job_id in worker.jobs
        )
        if is_brief and self._workers.now >= self._put_off_at + 2 * SLOW_JOB_SECONDS:
            self._put_off_at = self._workers.now
        return is_brief and self._workers.now < self._put_off_at + SLOW_JOB_SECONDS

    # Jobs that wait. Each step starts one, and a later call goes on where an earlier one was left.

    def place_awaited(self) -> Iterator[None]:
        """Engineer by engineer. Nobody may hold so many slow jobs that they leave no room on the workers."""

        def bar(lane: Lane) -> Reserved:
            return Reserved.FOR_A_BATCH if lane.is_bulk else Reserved.YES

        def places(lane: Lane) -> Iterator[WorkerRecord]:
            def suits(load: Load) -> bool:
                return load.reserved < bar(lane) and load.computing < (1 if lane.running else 2) * MOST_JOBS

            if len(lane.running) < 2 * len(self._workers.usable):
                yield from self._workers.having(lambda load: load.is_free and not load.seniority)
                yield from self._least_missed()
                yield from self._workers.having(suits)

        least = min((load.reserved for load in self._workers.loads), default=Reserved.YES)
        yield from self._serve([one for one in self._backlog.lanes(Kind.AWAITED) if least < bar(one)], places)

    def place_tasks(self, groups: Groups, given: Mapping[ProblemId, int], has_rivals: bool) -> Iterator[None]:
        """A line runs as many tasks as it is `given` workers, and more on workers that have nothing else.

        Unless searches of sizes are its rivals, that includes those that only have other jobs.
        """
        workers = self._workers

        def lightest(load: Load) -> tuple[object, ...]:
            return load.tasks, load.seniority, load

        def is_spare(load: Load) -> bool:
            return not (load.tasks or load.seniority or load.lent)

        def suits(line: Line) -> Callable[[Load], bool]:
            counted = line.tasks - len(line.extras) * (line.urgency is Urgency.OWED)
            if line.urgency is not Urgency.SPARE and counted < given[line.name]:
                return lambda load: load.tasks < MOST_TASKS
            return is_spare if line.urgency is Urgency.OWED and not has_rivals else lambda load: load.is_idle

        def turn(line: Line) -> tuple[bool, bool, int, ProblemId]:
            """Single requests go first, within their shares."""
            excess = line.tasks - given[line.name]
            return line.urgency is Urgency.SPARE, line.is_bulk or excess >= 0, excess, line.name

        lost = self._backlog.lanes(Kind.TASK)
        yield from self._serve(lost, lambda _: workers.having(lambda load: load.tasks < MOST_TASKS, lightest))
        if not workers.count(lambda load: load.tasks < MOST_TASKS):
            return
        lines = (line for line in groups.lines.values() if line.queue)
        if not workers.count(is_spare):
            lines = (line for line in lines if line.tasks - len(line.extras) < given[line.name])
        turns = list(map(turn, lines))
        heapq.heapify(turns)
        while turns:
            line = groups.lines[heapq.heappop(turns)[-1]]
            if not line.queue or (worker := next(workers.having(suits(line), lightest), None)) is None:
                continue
            for holder in filter(None, map(workers.get, groups.holders(line))):
                if holder.load and is_spare(holder.load):
                    worker = holder
            width = max(given[line.name], line.tasks + workers.count(is_spare), 1)
            if job := groups.cut(line, width, worker.name):
                self._give(worker, JobOrder(job, next(self._numbers), awaited=True))
                self._backlog.start(job.id)
            if line.queue:
                heapq.heappush(turns, turn(line))
            yield

    def place_others(self, searching: bool, calm: bool) -> Iterator[None]:
        """The first job of a lane goes beside whatever a worker holds. Only the others need an idle one."""
        backlog, workers = self._backlog, len(self._workers.usable)
        quarter, began = max(1, workers // 4), next(self._numbers)

        def has_room() -> bool:
            return backlog.running(Kind.CHECK, Kind.AUDIT) < (quarter if searching else workers)

        def is_due(lane: Lane) -> bool:
            return self._waited(lane.waiting.first) >= (policy.CALM if calm else policy.OVERDUE)

        def for_head(lane: Lane) -> Iterable[WorkerRecord]:
            if lane.running or (lane.kind is Kind.RUN and not is_due(lane)):
                return ()
            spreads = lane.kind is Kind.RUN or self.retries.has_failed(lane.waiting.first) or has_room()
            busy = self._workers.having(
                lambda load: load.jobs and load.others < OTHER_PLACES and (spreads or load.unawaited),
                lambda load: (not load.unawaited, load.computing < load.jobs, load),
            )
            # One each in a plan, so that the jobs of a worker do not all end together.
            unserved = (one for one in busy if all(order.handed < began for order in one.jobs.values()))
            return chain(self._idle(spreads), unserved)

        def up_to(most: int) -> Callable[[Lane], Iterable[WorkerRecord]]:
            return lambda lane: self._idle(
                backlog.running(*_SPARE) < most and (lane.kind is not Kind.RUN or is_due(lane))
            )

        if not self._workers.count(lambda load: load.others < OTHER_PLACES):
            return
        yield from self._serve(backlog.lanes(Kind.RUN, Kind.CHECK, Kind.AUDIT), for_head)
        for kind in (Kind.CHECK, Kind.AUDIT) if has_room() else ():
            yield from self._serve(backlog.lanes(kind), lambda _: self._idle(has_room()))

        # What nobody waits for: promised live runs, the work of improving the atlas, and polish.
        runs = backlog.lanes(Kind.RUN)
        yield from self._serve(
            runs, up_to((quarter if searching else workers) if calm else max(1, workers // 16))
        )
        ahead = sum(len(lane.waiting) for lane in runs if lane.waiting and is_due(lane))
        if calm:
            yield from self._serve(backlog.lanes(Kind.ATLAS), up_to(quarter - ahead))
            ahead += backlog.waiting(Kind.ATLAS)
        most = (workers + 4) // 8 if searching or not calm else quarter
        yield from self._serve(backlog.lanes(Kind.POLISH), up_to(most - ahead))
        if calm and not (searching or backlog.stored):
            yield from self._serve(
                backlog.lanes(Kind.IDLE),
                lambda lane: self._workers.having(lambda load: load.is_free and len(lane.running) < quarter),
            )

    def _idle(self, has_room: bool) -> Iterable[WorkerRecord]:
        return self._workers.having(lambda load: not load.jobs) if has_room else ()

    def _waited(self, job_id: str) -> float:
        return self._workers.now - self._backlog.stored_at[job_id]

    def _serve(self, lanes: list[Lane], places: Callable[[Lane], Iterable[WorkerRecord]]) -> Iterator[None]:
        """Start the lanes' jobs in turn. `places` gives the workers for a lane's next job, best first."""
        backlog = self._backlog
        turns = [(backlog.turn(lane), index) for index, lane in enumerate(lanes) if lane.waiting]
        heapq.heapify(turns)
        while turns:
            lane = lanes[index := heapq.heappop(turns)[1]]
            if (best := next(workers := iter(places(lane)), None)) and (
                job := backlog.get(lane.waiting.first)
            ):
                self._hand_out(job, lane, chain([best], workers))
                if lane.waiting:
                    heapq.heappush(turns, (backlog.turn(lane), index))
                yield

    def _hand_out(self, job: AnyJob, lane: Lane, places: Iterable[WorkerRecord]) -> None:
        retries, now, fault = self.retries, self._workers.now, self._fault(job)

        def suits(worker: WorkerRecord) -> bool:
            young = (other for other in worker.jobs if worker.report(other).computed < APART_SECONDS)
            is_crowded = retries.is_suspect(job.id) and any(map(retries.is_suspect, young))
            return job.id not in worker.jobs and not is_crowded

        compared = islice(filter(suits, places), MOST_COMPARED if retries.has_failed(job.id) else 1)
        name = retries.choose(job.id, {one.name: one.machine for one in compared}, now, bool(fault))
        if name is None:
            self._backlog.rest(job.id, now + REST_SECONDS)
            return
        worker, is_awaited = self._workers[name], lane.kind is Kind.AWAITED
        is_urgent = (
            is_awaited
            or lane.kind is Kind.TASK
            or (lane.kind is Kind.RUN and self._waited(job.id) >= policy.OVERDUE)
        )
        worker.job_at = now if is_awaited else worker.job_at
        self._give(worker, JobOrder(job, next(self._numbers), fault, is_urgent))
        self._backlog.start(job.id)

    def _give(self, worker: WorkerRecord, order: JobOrder) -> None:
        worker.jobs[order.job.id] = replace(order, yields=self._backlog.is_bulk(order.job.id))
        self.holders.setdefault(order.job.id, []).append(worker)
        self._workers.changed(worker)

    def _fault(self, job: AnyJob) -> str:
        return self.retries.fault(job.id, self._workers.fit) if may_be_given_up(job) else ""
